# A failed exchange import left the disk full

- **Found by:** an independent tester (a model).
- **Symptom:** Every save was refused, also after a restart. The request was a 500, and its files had mode 0644.
- **Cause:** `PartStore` bypassed `Disk`, checked no free space, and kept the segments and a partial envelope.
- **Fix:** It writes through `Disk`. An import that would leave less than 4 MB for saves is refused with `disk_full` before it writes more, and its segments are discarded.
- **Test:** `PartStoreTest`, for each capacity.
