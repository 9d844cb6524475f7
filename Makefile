# `make demo` and `make test` each install what they need into .venv first.

# The first of these that is Python 3.11 or later. Choose another with `make PYTHON=...`.
RECENT := -c 'import sys; sys.exit(sys.version_info < (3, 11))'
PYTHON ?= $(shell for name in python3 python3.15 python3.14 python3.13 python3.12 python3.11 python; do \
	$$name $(RECENT) 2>/dev/null && echo $$name && break; done)

BIN := .venv/bin
PIP := $(BIN)/python -m pip --disable-pip-version-check --quiet
# pip would compile on one core, and not this package at all. A craft starts in a third of the time.
COMPILE := $(BIN)/python -m compileall -qq -j 0 src .venv/lib || true
KERNELS := $(shell find src -name '*.pyx' -o -name '*.pxd' -o -name '*.pxi')

.PHONY: demo test lint install clean

demo: install
	$(BIN)/wakemap demo $(ARGS)

test: .venv/dev.stamp
	$(BIN)/python tests/pools.py $(ARGS)

lint: .venv/dev.stamp
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

install: .venv/install.stamp

clean:
	rm -rf .venv build dist src/*.egg-info
	find src \( -name '*.so' -o -name '*.c' \) -delete

.venv/install.stamp: pyproject.toml setup.py $(KERNELS) | $(BIN)/pip
	@echo "Installing wakemap into .venv. The first time takes a minute or two."
	$(PIP) install --no-compile --editable '.[desktop]'
	@$(COMPILE)
	@touch $@

.venv/dev.stamp: pyproject.toml setup.py $(KERNELS) | $(BIN)/pip
	@echo "Installing wakemap and its test tools into .venv. The first time takes a few minutes."
	$(PIP) install --no-compile --editable '.[dev]'
	@$(COMPILE)
	@touch $@ .venv/install.stamp

$(BIN)/pip:
	@[ -n "$(PYTHON)" ] && $(PYTHON) $(RECENT) || { \
		echo "wakemap needs Python 3.11 or later. Install it, or name it: make PYTHON=/path/to/python"; \
		exit 1; }
	@$(PYTHON) scripts/prerequisites.py
	$(PYTHON) -m venv .venv
