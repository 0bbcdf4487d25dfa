"""`python -m samebits.harness` is lm-evaluation-harness, with the model type `samebits`."""

from lm_eval.__main__ import cli_evaluate

from samebits.interop.harness import SamebitsLM as SamebitsLM

if __name__ == "__main__":
    cli_evaluate()
