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
