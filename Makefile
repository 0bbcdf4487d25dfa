PYTHON ?= python3
BIN := .venv/bin
SOURCES := pyproject.toml meson.build $(shell find src -type f -not -name '*.pyc' -not -name '*.so')
PYTEST := $(BIN)/pytest --numprocesses=auto --maxprocesses=28 --dist=worksteal
ALONE := $(shell grep --recursive --files-with-matches --include='test_*.py' mark.alone tests)
# pip would compile bytecode on one core. Some packages hold files for other Pythons, which fail.
INSTALL := $(BIN)/pip install --quiet --no-compile
COMPILE := $(BIN)/python -m compileall -qq -j0 .venv/lib || true

.PHONY: install demo test test-all lint wheel

install: .venv/installed

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: $(SOURCES) | $(BIN)/pip
	$(INSTALL) .
	$(COMPILE)
	touch $@

.venv/installed-%: $(SOURCES) | $(BIN)/pip
	$(INSTALL) '.[$*]'
	$(COMPILE)
	touch .venv/installed $@

demo: .venv/installed
	$(BIN)/python examples/demo.py

# It installs with no compiler, wherever glibc is as new as this machine's.
wheel: | $(BIN)/pip
	$(BIN)/pip install --quiet auditwheel patchelf
	rm -rf build/wheel dist/samebits-*.whl
	$(BIN)/pip wheel --quiet --no-deps --wheel-dir build/wheel .
	PATH="$(abspath $(BIN)):$$PATH" auditwheel repair --wheel-dir dist build/wheel/*.whl

test: .venv/installed-test
	$(PYTEST) -m 'not slow'

test-all: .venv/installed-test
	$(PYTEST) --durations=40 -m 'not alone'
	$(BIN)/pytest -m alone $(ALONE)

lint: .venv/installed-lint .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
