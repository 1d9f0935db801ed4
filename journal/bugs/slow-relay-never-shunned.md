# A relay that slowed while no host ran was never accused

**Showed.** `slow_relay_never_shunned`; seed 2011155.

**Cause.** The examiner took the patient's lateness for its own, and only a round with no padding could lower that. At rest there is none.

**Fix.** A padded round may lower it too.

**Cost.** None.

**Test.** `TestARelayThatSlowedWhileNoHostRanIsAccused`.
