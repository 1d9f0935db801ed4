package watch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/braid-net/braid/internal/proto/mesh"
)

// Job is an open job, as one of its hosts reports it.
type Job struct {
	Name     string   `json:"name"`    // made printable
	Members  []string `json:"members"` // an elastic job's are those of the moment
	Reporter string   `json:"reporter"`
	State    string   `json:"state"` // "computing", "syncing", "joining", "catching up" or "failed"
	Waits    *Wait    `json:"waits,omitempty"`
	Commits  uint64   `json:"commits"`
	Aborts   uint64   `json:"aborts"` // since the reporter joined
	Bytes    uint64   `json:"bytes"`  // of one site's inputs to the last commit, if its hosts have equal parts
	Steps    []Step   `json:"steps"`  // the last few, oldest first

	name string // as it was given
}

// Wait is whom a job has been waiting for, for a second or more.
type Wait struct {
	Site    string `json:"site"`
	Reason  string `json:"reason"`
	Seconds int    `json:"seconds"`
}

// Step is one step of a job, as its reporter timed it.
type Step struct {
	Job     string    `json:"job"`
	Number  uint64    `json:"number"`
	Outcome string    `json:"outcome"`
	Began   time.Time `json:"began"`   // its sync time
	SyncS   float64   `json:"sync_s"`  // from that host's last operation until the outcome
	FloorS  float64   `json:"floor_s"` // an estimate of the least that the links allowed; 0 if unknown
	// HeldBy is the site that an abort blames. Of another step it is what braid why blames, once that has been asked, and Why is its verdict.
	HeldBy string   `json:"held_by"`
	Why    string   `json:"why,omitempty"`
	During []string `json:"during"` // the incidents that overlapped it; only an Observer knows any

	job   uint32
	name  string // the job's, as it was given
	asked bool   // about, by an Observer
	ended time.Time
}

// report is a job's status, and the site whose row has it.
type report struct {
	mesh.JobStatus
	site mesh.Site
}

// jobs lists them by name. Several sites may report one, for a moment or across a partition.
func (s Sight) jobs() []Job {
	var reports []report
	for site := range s.Cluster.AllSites() {
		if len(s.Table[site].Work.Statuses) == 0 || !s.reachable(site) {
			continue
		}
		for _, status := range s.Table[site].Work.Statuses {
			i := slices.IndexFunc(reports, func(r report) bool { return r.ID == status.ID })
			if i < 0 {
				reports = append(reports, report{status, site})
			} else if status.Precedes(site, &reports[i].JobStatus, reports[i].site) {
				reports[i] = report{status, site}
			}
		}
	}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	jobs := []Job{}
	for _, r := range reports {
		jobs = append(jobs, s.job(r))
	}
	return jobs
}

func (s Sight) job(r report) Job {
	job := Job{Name: mesh.Printable(r.Name), Members: s.Names(r.Members.Sites()), Reporter: fmt.Sprintf("%s/%d", s.name(r.site), r.Host),
		State: r.Phase.String(), Commits: r.Commits, Aborts: r.Aborts, Bytes: r.Bytes, Steps: []Step{}, name: r.Name}
	if r.Wait.Seconds > 0 {
		job.Waits = &Wait{s.name(r.Wait.Site), r.Wait.Reason, int(r.Wait.Seconds)}
	}
	for _, step := range r.Steps {
		ended := time.UnixMilli(int64(step.EndedMillis))
		job.Steps = append(job.Steps, Step{Job: job.Name, Number: step.Number, Outcome: cmp.Or(step.Outcome, "committed"),
			Began: ended.Add(-step.Sync()), SyncS: step.Sync().Seconds(), FloorS: float64(step.FloorMillis) / 1e3,
			HeldBy: s.blamed(step), During: []string{}, job: r.ID, name: r.Name, ended: ended})
	}
	return job
}

func (s Sight) blamed(step mesh.StepStatus) string {
	if !strings.HasPrefix(step.Outcome, "aborted") {
		return ""
	}
	return s.name(step.Last.Site)
}
