.PHONY: test test-faults test-faults-short test-examples compile-benchmarks install-sdk format dist clean

# Starts from a clean tree, because the linter only sees the files that are compiled. One module
# builds at a time for every eight cores.
test: clean
	bin/maven --threads $$((($$(nproc) + 7) / 8)) --activate-profiles lint spotless:check verify
	$(MAKE) test-examples compile-benchmarks
	bin/baton create-aot-cache
	$(MAKE) test-faults-short

# Exit code 3 means that nothing failed, but that the machine has no namespaces for some scenarios.
test-faults-short:
	bin/baton fault-test $(wildcard scenarios/short/*.yaml) || test $$? -eq 3

JOBS ?= 1

test-faults:
	bin/baton fault-test --jobs $(JOBS) \
		$(filter-out scenarios/aged-% scenarios/zimlo% scenarios/main-job% scenarios/peak-% scenarios/scale-%,$(wildcard scenarios/*.yaml))

# The examples are separate projects, which resolve the SDK from the local Maven repository.
test-examples: install-sdk
	bin/maven --quiet --file examples/booking test
	examples/extract-tutorial
	bin/maven --quiet --file target/tutorial test

# The benchmarks are outside the Maven build, so an API change would break them unnoticed.
compile-benchmarks:
	bin/baton --version
	find benchmarks/datapath/src benchmarks/features/src benchmarks/restate/adapter/src -name '*.java' \
		-exec "$$(bin/find-jdk)/bin/javac" -proc:none -cp 'baton-cli/target/lib/*' \
		-sourcepath baton-testkit/src/main/java -d target/benchmarks {} +

install-sdk:
	bin/maven --quiet --activate-profiles documentation --projects baton-testkit,baton-spring-boot-starter --also-make -Dmaven.test.skip install

format:
	bin/maven --quiet spotless:apply

# Running bin/baton builds the JARs.
dist:
	set -e; version=$$(bin/baton --version); name=baton-$${version#baton }; \
	rm -rf target/$$name; \
	mkdir -p target/$$name/bin target/$$name/lib; \
	cp bin/baton bin/find-jdk bin/*jvm.options target/$$name/bin; \
	cp baton-cli/target/lib/*.jar target/$$name/lib; \
	cp -R CHANGELOG.md LICENSE README.md deploy docs journal scenarios target/$$name; \
	tar -czf target/$$name.tar.gz -C target $$name

clean:
	rm -rf target baton-*/target examples/*/target

# Only negative seeds move replicas between machines, so half of the default range is negative.
SEED_COUNT ?= 10000
FIRST_SEED ?= $$((-$(SEED_COUNT) / 2))

SIMULATION_JAVA = cd baton-simulation && "$$(../bin/find-jdk)/bin/java" -XX:+UseParallelGC \
	--sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED -Dtrace=$(TRACE) \
	-cp 'target/classes:target/test-classes:../baton-cli/target/lib/*'

.PHONY: compile-simulation simulate simulate-raft mutate-raft benchmark-raft
compile-simulation:
	bin/baton --version
	bin/maven --quiet --projects baton-simulation --also-make test-compile

simulate: compile-simulation
	$(SIMULATION_JAVA) dev.baton.simulation.Simulation $(FIRST_SEED) $(SEED_COUNT)

simulate-raft: compile-simulation
	$(SIMULATION_JAVA) dev.baton.simulation.raft.RaftSimulation $(FIRST_SEED) $(SEED_COUNT)

mutate-raft: SEED_COUNT = 50000
mutate-raft: compile-simulation
	$(SIMULATION_JAVA) dev.baton.simulation.raft.MutationTable $(SEED_COUNT)

benchmark-raft: compile-simulation
	$(SIMULATION_JAVA) dev.baton.simulation.raft.TakeoverBenchmark

# Saves a data directory of the current format versions, which the tests of later releases open.
.PHONY: data-fixture
data-fixture:
	bin/maven --quiet --projects baton-server --also-make test \
		-Dtest=DataFixtureWriter -Dsurefire.failIfNoSpecifiedTests=false
