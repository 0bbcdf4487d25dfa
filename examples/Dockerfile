# An image for examples/kubernetes.yaml. UNTRIED: it has never been built by a container engine.
# From the root of the clone:
#
#   export VERSION=$(samebits --version | cut --delimiter=" " --fields=3)
#   docker build --file examples/Dockerfile --tag registry.example.com/samebits:$VERSION .

FROM python:3.11-bookworm AS build
WORKDIR /source
COPY pyproject.toml meson.build README.md ./
COPY src src
# The kernels for every instruction set are built, so the image needs no particular processor.
RUN python -m venv /opt/samebits && /opt/samebits/bin/pip install --no-cache-dir '.[s3,hf]'
# Add the `torch` extra for a model that samebits imports from PyTorch, such as Qwen3.5.

FROM python:3.11-slim-bookworm
COPY --from=build /opt/samebits /opt/samebits
ENV PATH=/opt/samebits/bin:$PATH
RUN useradd --create-home --uid 1000 samebits
USER 1000
WORKDIR /home/samebits
# No shell comes between, so SIGTERM reaches samebits, which saves.
ENTRYPOINT ["samebits"]
