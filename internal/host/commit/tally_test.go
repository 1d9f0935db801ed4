package commit

import (
	"math/rand/v2"
	"testing"
)

// walk is Tally's slow twin.
func walk(hosts []tallied) (sum StepState, worst Stage, slowest int) {
	sum, worst = hosts[0].StepState, hosts[0].stage()
	for i, h := range hosts[1:] {
		sum.Add(3, h.StepState)
		if Suspicion[h.stage()] > Suspicion[worst] {
			worst, slowest = h.stage(), i+1
		}
	}
	return sum, worst, slowest
}

func drawState(r *rand.Rand) StepState {
	s := StepState{Opened: r.IntN(8) > 0, Voted: r.IntN(4) > 0, Expired: r.IntN(30) == 0, Watched: r.IntN(10) == 0, Waiting: r.IntN(2) == 0}
	if s.Voted {
		s.Digest = Digest{r.Uint64(), r.Uint64()}
	}
	if r.IntN(30) == 0 {
		s.Labels.Text = "another"
	}
	if r.IntN(30) == 0 {
		s.Complaint = Fault{Site: 3, Cause: Requested, Detail: string(rune('a' + r.IntN(3)))}
	}
	return s
}

func TestATallyAgreesWithAWalkOverAllHosts(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var tally Tally
	for range 5000 {
		hosts := make([]tallied, 1+r.IntN(5))
		tally.Reset(len(hosts))
		for range 20 {
			was, wasWorst, _ := walk(hosts)
			place, news := r.IntN(len(hosts)), false
			if h := &hosts[place]; r.IntN(5) == 0 {
				h.absent = r.IntN(3) == 0
				news = tally.SetAbsent(place, h.absent)
			} else {
				h.StepState = drawState(r)
				news = tally.Set(place, h.StepState)
			}
			sum, worst, slowest := walk(hosts)
			if stage, who := tally.Slowest(); tally.Sum(3) != sum || stage != worst || who != slowest || tally.Of(place) != hosts[place].StepState {
				t.Fatalf("%+v add up to %+v, and %d is at %d; want %+v, and %d at %d", hosts, tally.Sum(3), who, stage, sum, slowest, worst)
			}
			was.Waiting = sum.Waiting
			if !sum.Voted {
				was.Digest, was.Labels = sum.Digest, sum.Labels
			}
			if !news && (sum != was || worst != wasWorst) {
				t.Fatalf("it is no news that %+v at %d has become %+v at %d", was, wasWorst, sum, worst)
			}
		}
	}
}

func TestOnlyASitesFirstAndLastVotesAreNews(t *testing.T) {
	var tally Tally
	const hosts = 100
	tally.Reset(hosts)
	for _, voted := range []bool{false, true} {
		for place := range hosts {
			news := tally.Set(place, StepState{Opened: true, Voted: voted})
			if news != (place == 0 || place == hosts-1) || tally.Finishing() != voted {
				t.Fatalf("host %d, voted %v: news %v, finishing %v", place, voted, news, tally.Finishing())
			}
		}
	}
}
