# N29: A plug-in's Error ended all reloads

- **Found by:** the tester of the client leads.
- **Symptom:** A deleted operator token kept working.
- **Cause:** Neither the plug-in loader nor the watcher caught an `AssertionError` from a static initializer, so the only watching thread ended.
- **Fix:** The loader reports any failure as an invalid setting, and the watcher survives any failure of a reload.
- **Tests:** `PluginTest`, `ConfigWatcherTest`.
- **Cost:** None.
