# A relay that slowed while no host ran was never accused

**Showed.** `slow_relay_never_shunned`; seed 2011155.

**Found by** the independent checks before this round.

**Cause.** The examiner took the patient's lateness for its own, and only a round with no padding could lower that. At rest there is none.
And a round that no host had been asked held up the judging of all later ones, until the slow relay answered it a minute later.

**Fix.** A padded round may lower it too. A round that a later one has overtaken is passed over.

**Cost.** None.

**Test.** `TestARelayThatSlowedWhileNoHostRanIsAccused`, `TestARoundThatNoHostWasAskedHoldsUpNoAccusation`.
