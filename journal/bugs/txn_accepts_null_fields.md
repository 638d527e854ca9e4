# txn and import dropped null fields

Case: `txn_accepts_null_fields`. Found by a model tester.

**How it showed.** `"conditions": null`, `"max": null` and a null request ID committed without that guard, where the HTTP API answers 400.

**Cause.** The client decoded into Go structs, in which null equals an absent field, and encoded the result again.

**Fix.** `strictjson.Unmarshal` refuses null anywhere, for the client's decoders and the administrative endpoints alike. The request ID's fields are pointers, so an empty one is an error, and base64 has the node's one spelling.

**Test.** `client/FuzzDecodersAreAsStrictAsTheAPI` sends each input to a node too, and requires that what the node refuses stays refused. Mutation: `outcomes/null-is-absent`.

**Cost.** A second pass over a transaction that contains the text `null`.
