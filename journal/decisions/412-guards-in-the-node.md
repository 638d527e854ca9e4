# 412. The guards of principals are in the node

## An admin's lockout

| Option | Verdict |
|---|---|
| Never drop the credential that sent the request | It is the only complete rule, but `principal rotate` of every release does that, and so does the documented rotation over HTTP |
| The same rule, with an override field | Released commands lack the field |
| Require the request's credential, a token, or a valid self-signed certificate in the request | Chosen. It refuses a mistyped common name, an expired pin and a dropped right |

The commands keep their stricter checks, because only they know whether they have just created the secret.

## An absent rate limit

The clients of 0.2.0 omit the field because they do not know it, and those of 0.3.0 to remove the limit. Neither states its release.

| Option | Verdict |
|---|---|
| Absent removes the limit | A rotation silently lifts a guard |
| Refuse an absent field if the principal has a limit | A rotation by 0.2.0 stops working |
| Absent keeps the limit, and a request that then changes nothing gets 400 | Chosen. A removal by 0.3.0 fails with the remedy, and so does an update by 0.2.0 that has no effect |
