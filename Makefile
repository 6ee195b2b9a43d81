PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed

.PHONY: install demo test lint

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/splitserve demo

# A test cluster has about twenty processes, so one test runs per four cores.
test: $(INSTALLED)
	$(BIN)/pytest --dist loadgroup -n $$($(BIN)/python -c \
		'import psutil; print(min(len(psutil.Process().cpu_affinity()) // 4, 8))')

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(INSTALLED): pyproject.toml constraints.txt
	test -x $(BIN)/python || $(PYTHON) -m venv .venv
	$(BIN)/python -m pip install --quiet --constraint constraints.txt uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --constraint constraints.txt \
		--compile-bytecode --editable '.[dev]'
	$(BIN)/python -m compileall -q src
	touch $@
