# Three packages in place of one

`host/collective` is now the job and its steps. `host/reduce` makes one attempt at a step, and `host/catchup` keeps and fetches what a returning site needs.
Its 5,730 lines shared one `Step` and one `Job`, so the data path lay among replays and wills, and could be tested only through a whole endpoint.

- **An attempt is a value.** It has a sender and an owner, both interfaces, and ends with a digest or a fault. A rerun stops one and makes another, where it used to copy each operation out and back.
- **A replica owns the count of commits** that the caller's state includes, and every blob. What becomes of a late or replayed *step* stays with the job: moving that too would have needed an interface as large as `Step`.
- `collective` keeps `Spec` and the kinds as aliases, so that its callers name one package.

The simulator's trace was the same for 603 seeds of ten families. It caught two slips that no test did: `fmt.Sprint` drops a space beside a string, which changed the hash of a job's settings;
and a rerun sized its openings by the groups launched so far, not by all.

The split also showed that an aborted step which waited for its reason went on with the new members' ranks and the old members' trees. An attempt now stops when its members change.
