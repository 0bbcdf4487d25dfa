PYTHON ?= python3
BIN := .venv/bin
SOURCES := pyproject.toml meson.build $(shell find src -type f -not -name '*.pyc' -not -name '*.so')
PYTEST := $(BIN)/pytest --numprocesses=auto --maxprocesses=28 --dist=worksteal

.PHONY: install demo test test-all lint

install: .venv/installed

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed: $(SOURCES) | $(BIN)/pip
	$(BIN)/pip install --quiet .
	touch $@

.venv/installed-%: $(SOURCES) | $(BIN)/pip
	$(BIN)/pip install --quiet '.[$*]'
	touch .venv/installed $@

demo: .venv/installed
	$(BIN)/python examples/demo.py

test: .venv/installed-test
	$(PYTEST) -m 'not slow'

test-all: .venv/installed-test
	$(PYTEST)

lint: .venv/installed-lint .venv/installed-test
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
