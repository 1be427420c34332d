# `make demo` and `make test` are all that a fresh Debian 12 needs.
BUILD ?= build
JOBS ?= $(shell nproc)
PYTEST = /usr/bin/python3 -m pytest -q -ra -p no:cacheprovider

.PHONY: build deb demo test known-issues finds everything lint clean

build: $(BUILD)/build.ninja
	ninja -C $(BUILD) -j $(JOBS) sojourn

demo: build
	$(BUILD)/bin/sojourn demo $(DEMO_FLAGS)

deb: build
	cd $(BUILD) && cpack

everything: $(BUILD)/build.ninja
	ninja -C $(BUILD) -j $(JOBS)

test: everything
	scripts/install-packages scripts/test-packages.txt
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure
	SOJOURN=$(abspath $(BUILD))/bin/sojourn $(PYTEST) -n $$(( ($(JOBS) + 3) / 4 )) tests/system

known-issues: everything
	scripts/install-packages scripts/test-packages.txt
	SOJOURN=$(abspath $(BUILD))/bin/sojourn $(PYTEST) -n $$(( ($(JOBS) + 3) / 4 )) tests/known

finds: build
	scripts/install-packages scripts/test-packages.txt
	SOJOURN=$(abspath $(BUILD))/bin/sojourn $(PYTEST) -n $$(( ($(JOBS) + 3) / 4 )) tests/finds

lint: everything
	scripts/lint $(BUILD)

clean:
	rm -rf $(BUILD)

$(BUILD)/build.ninja: scripts/packages.txt
	scripts/install-packages
	cmake -S . -B $(BUILD) -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_FLAGS)
	touch $@
