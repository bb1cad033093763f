# A restart discarded the new invitation of an excluded device

- **Found by:** an independent tester (a model).
- **Symptom:** A hull that was started once with `--join` and no network was refused again after a plain restart, by link and by file.
- **Cause:** The invitation's secret was only in memory.
- **Fix:** The side file `invitation` keeps it. It is only proved to others, and admits nobody.
- **Test:** The scenario `admin/restart_forgets_new_invitation`.
