.PHONY: test test-examples install-sdk format clean

# Starts from a clean tree, because the linter only sees the files that are compiled.
test: clean
	bin/maven --activate-profiles lint spotless:check verify
	$(MAKE) test-examples

# The examples are separate projects, which resolve the SDK from the local Maven repository.
test-examples: install-sdk
	bin/maven --quiet --file examples/booking test
	examples/extract-tutorial
	bin/maven --quiet --file target/tutorial test

install-sdk:
	bin/maven --quiet --projects baton-testkit --also-make -Dmaven.test.skip install

format:
	bin/maven --quiet spotless:apply

clean:
	rm -rf target baton-*/target examples/*/target
