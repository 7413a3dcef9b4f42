# N27: the console showed stale values and hid failed saves

**Found by** the console tester.

**How it showed.** A dead region stayed healthy. The unresolved list never refreshed, and lost its filter before the next **Select all**. A dialog
acted over another task's page, a second Escape hid a failure, and a lost reply read as not saved.

**Cause.** A failed poll only added a banner. Filters and dialogs lived outside the view that they belonged to. One error text served reads and
writes.

**Fix.** Each poll names the elements that it renders, which are dimmed and inert while it fails. The effect list is polled, and keeps its filters in
the URL. A confirmation names the steps, providers and tasks. A dialog closes with its view, but stays open until its submission has a result. Lost
replies, conflicts and paused providers have their own texts.

**Test.** The last seven cases of `ConsoleTest`, in Chromium.

**Cost.** An open effect list is loaded again every 2 to 30 s, depending on how long a load takes.
