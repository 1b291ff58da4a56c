# A CA could slowly fill a mirror's memory with obsolete seal records

- **Found by** an independent review of the core (model-labelled), and reproduced with the store alone.
- **Cause.** The store remembers each record that it has written, and forgets it when it deletes the file. A record that was not beyond its own certified size was deleted first and remembered afterwards.
  The limit on seals counts only files. Each such request needs the CA's signature and a synchronous write.
- **Fix.** Such a record is not remembered.
- **Test.** `TestObsoleteSealRecordsUseNoMemory`
