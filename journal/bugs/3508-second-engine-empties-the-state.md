# 3508: a second `balances.py` emptied the state of the first

- **Found by** the model tester of clients.
- **Symptom.** A second start during the import of a snapshot left 0 of 200,000 accounts, with the node `synced`.
- **Cause.** The constructor discards a partial import, and ran before the lock of the socket. With TLS or another socket there was no lock.
- **Fix.** Both engines with a state lock it before they open it.
- **Test.** `second_engine_on_the_same_state_is_refused_before_it_opens_it`.
- **Cost.** One more lock file.
