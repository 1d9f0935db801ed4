package agent

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/braid-net/braid"
)

// How sites come to one deal. Each joins at once with its own, so equal sites wait for nothing. Meanwhile the first hosts ask each
// other, and the rest ask their site's first. A host that hears of the running job's deal, or else of a larger one, joins again with that.
// The deal is among the job's settings, so a mistake here can keep a site out, and cannot mix up shards.

const (
	bidTime     = 2 * time.Second  // for an answer: a stream's opening and one round trip, on the slowest links. A refusal is doubted so long
	haggleTime  = 10 * time.Second // and so long if the sites may be unequal, whose hosts hear of a deal one by one
	soonestPoll = 100 * time.Millisecond
	latestPoll  = time.Second
)

// A bid is what a host says of a job's deal. It is empty if the host has no such job.
type bid struct {
	Teams   int  `json:"teams"`
	Offer   deal `json:"offer"`
	Chosen  deal `json:"chosen"`
	Running bool `json:"running"` // the host has joined with that
	Unequal bool `json:"unequal"` // it has heard of another than its own
	Unsure  bool `json:"unsure"`  // or may yet: some host has not answered its last question
}

// heeding returns a first host's bid, given the other sites'.
func (b bid) heeding(others []bid) bid {
	b.Chosen, b.Unequal = b.Offer, false
	others = slices.DeleteFunc(others, func(other bid) bool { return other.Teams != b.Teams })
	for _, other := range others {
		b.Unequal = b.Unequal || !slices.Equal(other.Offer, b.Offer) || !slices.Equal(other.Chosen, b.Offer)
		if other.Offer.outranks(b.Chosen) {
			b.Chosen = other.Offer
		}
	}
	if i := slices.IndexFunc(others, func(other bid) bool { return other.Running }); i >= 0 {
		b.Chosen = others[i].Chosen
	}
	return b
}

func (j *job) ownBid() *bid {
	if j == nil || j.bid.Load() == nil {
		return &bid{}
	}
	own := *j.bid.Load()
	own.Running = isClosed(j.joined) && j.joinErr == nil && j.lib.Err() == nil
	return &own
}

// A poll is what a joining host has heard. One that stops answering stands by its last word.
type poll struct {
	job     *job
	asked   []braid.Addr
	isFirst bool

	mu    sync.Mutex
	heard []bid // by host asked
}

func (j *job) newPoll(hosts map[string][]int) *poll {
	first := func(site string) braid.Addr {
		host := slices.Min(hosts[site])
		if spare, replaced := j.spec.Spares[site][host]; replaced {
			host = spare
		}
		return braid.Addr{Site: site, Host: host}
	}
	p := &poll{job: j, isFirst: first(j.self.Site) == j.self}
	for _, site := range slices.Sorted(maps.Keys(hosts)) {
		if len(hosts[site]) > 0 && (site != j.self.Site) == p.isFirst {
			p.asked = append(p.asked, first(site))
		}
	}
	p.heard = make([]bid, len(p.asked))
	return p
}

// ask puts the question once to each, and calls changed whenever an answer changes this host's choice.
func (p *poll) ask(ctx context.Context, changed func()) {
	asking, cancel := context.WithTimeout(ctx, bidTime)
	defer cancel()
	j, unsure := p.job, false
	each(p.asked, func(host braid.Addr) {
		theirs := j.agent.askOnce(asking, host, question{Job: j.spec.Name, Bid: true}).Bid
		p.mu.Lock()
		defer p.mu.Unlock()
		unsure = unsure || theirs == nil || (!p.isFirst && theirs.Unsure)
		if theirs == nil {
			return
		}
		p.heard[slices.Index(p.asked, host)] = *theirs
		old := j.bid.Load()
		own := *old
		if p.isFirst {
			own = old.heeding(slices.Clone(p.heard))
		} else if slices.Equal(theirs.Offer, old.Offer) {
			own.Chosen, own.Unequal = theirs.Chosen, theirs.Unequal
		}
		j.bid.Store(&own)
		if !slices.Equal(own.Chosen, old.Chosen) {
			changed()
		}
	})
	if ctx.Err() == nil {
		own := *j.bid.Load()
		own.Unsure = unsure
		j.bid.Store(&own)
	}
}

// joinWith tries the deal that is chosen, until the choice changes. If the last try's refusal cannot be put down to
// unequal sites, it stands: those that caused it may have given up, and would be waited for in vain.
func (p *poll) joinWith(ctx context.Context, endpoint *braid.Endpoint, cfg braid.JobConfig, refusal error) (err error) {
	j := p.job
	if err := j.takeDeal(j.bid.Load().Chosen, &cfg); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	var stands atomic.Bool
	defer time.AfterFunc(haggleTime, func() {
		if refusal != nil && !j.bid.Load().Unequal {
			stands.Store(true)
			stop()
		}
	}).Stop()
	var asking sync.WaitGroup
	asking.Go(func() {
		for wait := soonestPoll; ctx.Err() == nil; wait = min(2*wait, latestPoll) {
			p.ask(ctx, stop)
			sleep(ctx, wait)
		}
	})
	j.lib, err = endpoint.Join(ctx, cfg)
	stop()
	asking.Wait()
	if err == nil {
		own := *j.bid.Load()
		own.Chosen = j.deal
		j.bid.Store(&own)
	} else if stands.Load() {
		return refusal
	}
	return err
}

// joinDealt joins an elastic job whose sites may differ in their hosts and ranks.
func (j *job) joinDealt(ctx context.Context, endpoint *braid.Endpoint, cfg braid.JobConfig) error {
	own, teams := j.spec.OwnRanks, j.spec.Teams
	hosts := slices.Compact(slices.Sorted(slices.Values(own)))
	if !j.elastic() || teams < 1 || len(own) == 0 || len(own)%teams != 0 || !slices.Equal(hosts, cfg.Hosts[j.self.Site]) {
		return errors.New("own_ranks needs min_sites, a number of teams that divides theirs, and the same hosts for this site in hosts")
	}
	cfg.Hosts = maps.Clone(cfg.Hosts)
	for _, site := range endpoint.Sites() { // the rest of a far site's list is only a guess
		if listed := cfg.Hosts[site.Name]; len(listed) > 1 && site.Name != j.self.Site {
			cfg.Hosts[site.Name] = slices.DeleteFunc(slices.Clone(listed), func(host int) bool { return host >= site.Hosts && host != listed[0] })
		}
	}
	offer, p := offerOf(own), j.newPoll(cfg.Hosts)
	j.bid.Store(&bid{Teams: teams, Offer: offer, Chosen: offer, Unsure: true})
	var refusal error
	for refusals := time.Duration(0); ; {
		err := p.joinWith(ctx, endpoint, cfg, refusal)
		if err == nil || err == refusal || ctx.Err() != nil {
			return err
		}
		isRefused, began := errors.Is(err, braid.ErrSettings), time.Now()
		if isRefused {
			sleep(ctx, soonestPoll+rand.N(latestPoll/2)) // unevenly, or two hosts might pass a refusal back and forth
			asking, stop := context.WithCancel(ctx)
			p.ask(asking, stop)
			stop()
		}
		refusals += time.Since(began)
		switch now := j.bid.Load(); {
		case !slices.Equal(now.Chosen, j.deal):
			refusals, refusal = 0, nil
		case !isRefused, refusals > haggleTime, refusals > bidTime && !now.Unequal && !now.Unsure:
			return err
		default:
			refusal = err
		}
	}
}
