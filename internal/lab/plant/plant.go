// Package plant switches on deliberate bugs, to prove that the checks which
// guard Braid's promises can fail.
//
// The product's source has none of them. Overlay puts them all into a build (hooks.go),
// and in that build the environment variable BRAID_PLANT names the one that is on.
package plant

import "os"

// Bug names a deliberate bug.
type Bug string

// The bugs that can be planted.
const (
	DoubleAdd    Bug = "double-add"     // a contribution is added twice, and the check of the sum is off
	LostChunk    Bug = "lost-chunk"     // a chunk is counted but its bytes are dropped
	StaleChunk   Bug = "stale-chunk"    // a chunk of an earlier attempt is used
	RelayBitFlip Bug = "relay-bit-flip" // a relay alters what it forwards
	NoQuorum     Bug = "no-quorum"      // a site commits without waiting for a quorum
	WrongTree    Bug = "wrong-tree"     // members disagree on a slice's tree
	LostUnvoted  Bug = "lost-unvoted"   // the job is lost when most first hosts restart, though a survivor had not voted

	// At a sibling that adds for another host.
	SiblingDrops   Bug = "sibling-drops"    // it leaves out a term, and says that it is in
	SiblingDoubles Bug = "sibling-doubles"  // it adds a term twice
	SiblingBitFlip Bug = "sibling-bit-flip" // the member's input changes in its memory, which the check of the sum must find

	// Where dealt groups move.
	MoveLost         Bug = "move-lost"          // a group that has moved is not listed to its new host's caller
	MoveKeepsOpening Bug = "move-keeps-opening" // a group's old members begin it by an opening that the new one lacks
	MoveOutlivesView Bug = "move-outlives-view" // groups stay where they had moved to, though a host that has restarted cannot know that

	// Where chunks are diverted.
	SkippedUntold Bug = "skipped-untold" // an ancestor that a sum has gone past is not told
	ChargeDropped Bug = "charge-dropped" // a holder that is charged with a result does not send it

	// In elastic jobs.
	TwoMemberships Bug = "two-memberships"  // a site leaves out those it cannot hear, with no majority
	ExcludedInput  Bug = "excluded-input"   // a result is kept though one of its sites has been left out
	StaleInput     Bug = "stale-input"      // a site that is admitted again to an open step gives its old input
	EarlyVote      Bug = "early-vote"       // a site that is admitted votes before it has caught up
	LostJob        Bug = "lost-job"         // the job is lost whenever a site is left out
	FalseSilence   Bug = "false-silence"    // a site that is heard is left out as silent
	NoReports      Bug = "no-reports"       // a host with no seat never says that it has the state
	ForgottenCause Bug = "forgotten-cause"  // every abort's cause is said to be forgotten, in a fixed job too
	LostByOneDisk  Bug = "lost-by-one-disk" // a job is lost when it must change its view and any voter has lost its disk, in a fixed job too

	// With a grace.
	GraceHang  Bug = "grace-hang"  // a site that is silent is waited for
	ShortGrace Bug = "short-grace" // a late site gets a tenth of its grace
	LateFetch  Bug = "late-fetch"  // a late site loses its state

	// Where one part of the traffic can stop another.
	BarePriorities Bug = "bare-priorities" // nothing bounds how long a message is overtaken
	BusyStalls     Bug = "busy-stalls"     // a stream that is not read counts as work for its link
	BlindRetries   Bug = "blind-retries"   // early chunks are refused, and not deferred
	ShareByHost    Bug = "share-by-host"   // each of a job's hosts has a share of its own

	// Where old processes wake.
	StaleView    Bug = "stale-view"    // relays go back to an old view, which so gets a second successor
	NoFence      Bug = "no-fence"      // founders do not end the last run
	NoCheck      Bug = "no-check"      // a site votes and commits before its relays have said that the run is open
	YoungerStops Bug = "younger-stops" // when a replaced process speaks, its successor is dismissed

	// LostNotice acknowledges a batch though one of its notices has been deferred.
	LostNotice Bug = "lost-notice"

	// Where a cluster has one relay.
	NoAnchor    Bug = "no-anchor"    // no life follows another, so any restart loses the jobs
	AnyDisk     Bug = "any-disk"     // a life follows the last, whatever its disk's mark
	StaleAnchor Bug = "stale-anchor" // the anchor stays, though the relay has answered from memory

	// UncheckedBitFlip is RelayBitFlip, as endpoints would see it if they did not check tags.
	UncheckedBitFlip Bug = "unchecked-bit-flip"

	// The check of the sum must abort the step for each of these.
	AdderRepeats   Bug = "adder-repeats"    // DoubleAdd, with that check on
	AdderBitFlip   Bug = "adder-bit-flip"   // an adder gets one exponent wrong
	FalseTie       Bug = "false-tie"        // a link is tied to any other whose flood it has listened for
	AdderSwaps     Bug = "adder-swaps"      // an adder swaps two elements, which no linear sum of their lane can see
	TermNudge      Bug = "term-nudge"       // TermBitFlip, by less than rounding could explain
	TermBitFlip    Bug = "term-bit-flip"    // a partial sum changes in memory, after its hash was verified
	EncoderBitFlip Bug = "encoder-bit-flip" // an encoder writes one wrong bit
	DecoderBitFlip Bug = "decoder-bit-flip" // a decoder gets the least bit of one value wrong

	// Unchecked only switches that check off, to measure what it costs.
	Unchecked Bug = "unchecked"
)

var chosen = Bug(os.Getenv("BRAID_PLANT"))

// On reports whether BRAID_PLANT names the bug.
func On(b Bug) bool { return b == chosen }
