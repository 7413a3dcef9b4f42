# K40-systemd: systemd killed a draining server

- **Found:** Review. `TimeoutStopSec=120` was below the 130 s that `rapid.yaml` needs.
- **Cause:** The unit had a constant for a limit that depends on the configuration.
- **Fix:** The server enforces its own timeout ([N40](N40-drain.md)), and the unit has none.
- **Test:** None. The unit was not run under systemd.
- **Cost:** A stopped (SIGSTOP) process needs `systemctl kill`.
