.PHONY: test format clean

# Starts from a clean tree, because the linter only sees the files that are compiled.
test: clean
	bin/maven --activate-profiles lint spotless:check verify

format:
	bin/maven --quiet spotless:apply

clean:
	rm -rf target baton-*/target
