# The front door. CMake does the building; each target first installs the Debian packages that it lacks.
.PHONY: all demo test lint bench deb install clean

all:
	@scripts/setup
	@scripts/build release seawall seawall-lab

demo:
	@test "$$(id -u)" = 0 || { echo "The demo needs root, to make network namespaces. Run: sudo make demo" >&2; exit 1; }
	@$(MAKE) --no-print-directory all
	@build/bin/seawall-lab demo

test:
	@scripts/setup --with-tests
	@scripts/test

lint:
	@scripts/setup --with-tests
	@scripts/build release
	@scripts/lint

bench:
	@scripts/setup --with-tests
	@scripts/build release
	@scripts/bench

deb:
	@scripts/setup
	@scripts/build release seawall manual
	@cd build && cpack -G DEB

install: all
	@scripts/build release manual
	@cmake --install build

clean:
	rm -rf build build-sanitize
