# A CSV export with a released pin could not be imported

**Found by** a model tester, before any release had the fault.

**Cause.** The release of a pin is the first delete of a system key. The CSV export tested for a delete before it tested for a system key,
so it printed the raw key as a client's, and `import` refused the whole file.

**Fix.** The export has the operation `delete_system`, which `import` skips like `put_system`. The case of this name runs in CI.
