# A successful command exited with 1 on a full disk

**Found by** the client tester.

**How it showed.** With under 20 MB free, each client command did its work and then failed with `Unable to use shared archive`.

**Cause.** The launcher let the JVM save its loaded classes at exit, and the JVM fails if it cannot.

**Fix.** The launcher asks for that only if 100 MB are free.

**Test.** `AotCacheTest.savesLoadedClassesOnlyIfTheDiskHasSpace`.

**Cost.** One `df` for each command. A disk that fills during the command still has the effect.
