# A retry refused a configuration's change, and missed one in slots

- **Found by:** an independent check of the clients, with a paused rank.
- **Showed:** An abort in a Transformers classifier's first iteration lost the job, since that pass sets `config.problem_type`. And a counter in a `dataclass(slots=True)` counted a failed try too: a wrong model, with no error.
- **Cause:** `Contents` only compared other objects, and only their `__dict__`. It also missed a module's own slots, the attributes of a container's subclass, and writes through `.data` to a weight that belongs to no child.
- **Fix:** An object that is plain data all the way down is put back whole (`_objects.py`). Any other is still compared, now with its slots. Weights that belong to no child are compared by their bits. Elastic uses the same class.
- **Not done:** Putting back the scalars of any object. That would rewind a counter and not the iterator that it counts, and so turn a refusal into a wrong model.
- **Cost:** Each try copies that data, up to a limit, past which objects are only compared. It also reads the weights of modules that are no children.
- **Tests:** `test_held_objects.py`, and `test_what_a_first_pass_notes_in_a_configuration_is_put_back` in `test_model_state.py`. The drawn models hold such an object too.
