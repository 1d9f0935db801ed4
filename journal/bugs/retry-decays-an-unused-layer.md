# After a retry, an optimizer decayed a layer that no pass uses

- **Found by:** an independent check of the clients, with a paused site.
- **Showed:** Under FSDP2, with accumulation and `zero_grad(set_to_none=False)`, AdamW shrank an unused head from the retry to the end of the run, with no error.
- **Cause:** A failure that spoils held gradients fills every `.grad` of the unit with NaN, even where there was none. That `zero_grad()` makes them zeros, and an optimizer skips only `None`.
- **Fix:** `Recovery` remembers which gradients it has made. Once the script has cleared one, it is removed before anything adds to it, and before an optimizer's step.
- **Test:** `test_a_retry_gives_no_gradient_to_a_weight_that_no_pass_uses` in `test_reloads.py`.
