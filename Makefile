# `make demo` and `make test` are all that a fresh Debian 12 needs.
BUILD ?= build
JOBS ?= $(shell nproc)
PYTEST = SOJOURN=$(abspath $(BUILD))/bin/sojourn /usr/bin/python3 -m pytest -q -ra -p no:cacheprovider
# The Python tests mostly wait. Of 32 cores, these are 21, 11 and 8. Of 2, they are all 1.
MANY_WORKERS = $$(( (2 * $(JOBS) + 1) / 3 ))
SOME_WORKERS = $$(( ($(JOBS) + 2) / 3 ))
FEW_WORKERS = $$(( ($(JOBS) + 3) / 4 ))

.PHONY: build deb demo test unit-tests system-tests deadline-tests known-issues finds test-packages everything lint clean
.NOTPARALLEL:

build: $(BUILD)/build.ninja
	ninja -C $(BUILD) -j $(JOBS) sojourn

demo: build
	$(BUILD)/bin/sojourn demo $(DEMO_FLAGS)

deb: build
	cd $(BUILD) && cpack

everything: $(BUILD)/build.ninja
	ninja -C $(BUILD) -j $(JOBS)

test: unit-tests system-tests deadline-tests

unit-tests: everything test-packages
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure

system-tests: everything test-packages
	$(PYTEST) -n $(MANY_WORKERS) -m 'not deadline' tests/system

deadline-tests: everything test-packages
	$(PYTEST) -n $(FEW_WORKERS) -m deadline tests/system

known-issues: everything test-packages
	$(PYTEST) -n $(SOME_WORKERS) tests/known

finds: build test-packages
	$(PYTEST) -n $(SOME_WORKERS) tests/finds

test-packages:
	scripts/install-packages scripts/test-packages.txt

lint: everything
	scripts/lint $(BUILD)

clean:
	rm -rf $(BUILD)

$(BUILD)/build.ninja: scripts/packages.txt
	scripts/install-packages
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_FLAGS)
	touch $@
