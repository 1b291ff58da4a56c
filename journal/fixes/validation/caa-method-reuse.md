# New orders reused an authorization whose method CAA forbids

Found by an independent test (model-labelled). With `validationmethods=dns-01` and a validation by `http-01`, every new order reused
that authorization and got 403, for 7 hours.

The CAA check now says whether another method would pass. The shard then marks the authorization, and its leader no longer offers it to
new orders. It stays valid for the orders that have it. Problems and validation records each gain one appended field. A replica of the
first version ignores the mark, which changes only what it proposes as leader. Test: `TestNewOrderCanUseTheMethodThatCAADemands`.
