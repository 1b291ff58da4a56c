# dns-persist-01

## Which record

The plan was to implement the current draft. Reading it beside the Baseline Requirements showed that they exclude each other: 3.2.2.4.22 requires
`accounturi`, and draft -04 requires a CA to reject a record that has it. The clients are divided too: lego 5.11 follows -01, and acmez 3.2 follows -04.

| Option | Result |
|---|---|
| Draft -04 only | A public CA would issue on a method that the Baseline Requirements do not permit. |
| The Baseline Requirements only | Correct everywhere, but clients of the current draft fail. |
| Both, with `accountdigest` only at a private CA | Chosen. The challenge members of the two drafts have different names, so each client sees only a form that works. |

## persistUntil

The Baseline Requirements check it at validation. The draft also forbids issuance after it, which matters because authorizations are reused.

| Option | Result |
|---|---|
| Refuse a record that ends within 8 hours | No stored change, but it refuses valid records. |
| Store an earlier validation time | The shard refuses old timestamps, and `validated` would be false. |
| Store by how many seconds the lifetime is shortened | Chosen. It costs one byte per validation, and expiry, reuse and the sequencer's deadline all derive from the same start. |

The challenge keeps a `token`, which the method does not need, so that a client that expects one in every challenge still parses the authorization.

## Three mistakes

An independent test (model-labelled) found the last one, and suspected the others from reading. A test confirmed each.

| Mistake | Effect | Fix |
|---|---|---|
| The index of authorizations took the latest for the one that expires last. | One with a near `persistUntil` hid a valid one of 8 hours: it was not reused, and the account could not revoke with it. | A shortened one is linked behind those that outlast it. Leaving it out of the list would lose it when they are deactivated. |
| A perspective reported only that its record was valid for the next 15 minutes. | A forged answer at the frontend alone could extend the authorization to 8 hours. | The earliest end in the quorum applies. |
| The challenge had `caa_identity` in lower case, and the validator as configured. | With an upper-case letter, no record passed. | Both take it from one function. |
