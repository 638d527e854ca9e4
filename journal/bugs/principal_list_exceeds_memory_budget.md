# Lists of principals were encoded before their memory was reserved

Case: `principal_list_exceeds_memory_budget`. Found by a model tester.

**How it showed.** 300 concurrent lists took a node with a budget of 768 MiB above 1,500 MiB.

**Cause.** A request waited for memory while it held 16 MiB that no pool counted.

**Fix.** A list drops its page while it waits. Single principals, keys and values are also reserved before they are encoded. The case now peaks at 473 MiB.

**Test.** `httpapi/TestPrincipalListIsReservedBeforeItIsEncoded`, with the mutation `admission/principal-list-is-not-reserved`.

**Cost.** A value above 1 KiB is scanned for escapes before it is encoded. This was not timed.
