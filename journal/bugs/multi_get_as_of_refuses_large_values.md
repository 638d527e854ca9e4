# GetManyAsOf refused keys with large values

Case `multi_get_as_of_refuses_large_values`. A lead of a model tester, which 0.2.0-dev shows too.

**How it showed.** `get --as-of` of 20 values of 1 MiB failed with `too_large`, although `GetManyAsOf` takes any number of keys.

**Cause.** It sent 1,000 keys per request, and a response holds 16 MiB.

**Fix.** After `too_large` it halves the number of keys per request. Python's `get_items` is unchanged: it is one request, like `GetMany`, and has no such promise.

**Test.** `client/TestGetManyAsOfDividesKeysWhoseValuesAreTooLarge`.

**Cost.** Up to nine refused requests, and smaller requests for the rest of that call.
