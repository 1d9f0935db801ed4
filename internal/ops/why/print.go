package why

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/braid-net/braid/internal/ops/least"
	"github.com/braid-net/braid/internal/proto/mesh"
	"github.com/braid-net/braid/internal/proto/trace"
)

var phaseWords = map[string]string{"began": "began the step", "submitted": "submitted its inputs", "held": "held its whole result",
	"voted": "voted", "decided": "knew the outcome"}

// Print writes the report for a person, with tabs between its tables' columns.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "%s, step %d: %s\n", r.Job, r.Step, r.Summary())
	if r.Reason != "" {
		fmt.Fprintf(w, "Aborted for %s\n", r.Reason)
	}
	fmt.Fprintf(w, "Why: %s.\n", r.Verdict)
	for _, f := range r.Also {
		fmt.Fprintf(w, "Also: %s.\n", f.Text)
	}
	fmt.Fprintf(w, "Last to hold their results: %s.\n", strings.Join(r.Last, ", "))
	if r.LeastS > 0 {
		binding := each(r.Binding, func(l least.Limit) string { return l.Name })
		fmt.Fprintf(w, "Its links allowed %.3f s, bound by %s.\n", r.LeastS, cmp.Or(some(binding, 3), "the trip"))
	}
	if len(r.Silent) > 0 {
		fmt.Fprintf(w, "No answer from %s.\n", some(r.Silent, 12))
	}
	if len(r.Lacking) > 0 {
		fmt.Fprintf(w, "No record of the step at %s.\n", some(r.Lacking, 12))
	}
	r.PrintTables(w)
	r.printLinks(w)
}

// Summary returns the outcome, the time and the size.
func (r *Report) Summary() string {
	text := fmt.Sprintf("%s after %.3f s", r.Outcome, r.SyncS)
	if r.UsualS > 0 {
		text += fmt.Sprintf("; usually %.3f s", r.UsualS)
	}
	return text + fmt.Sprintf(". %.4g MB at each of %d sites, on %d hosts", float64(r.Bytes)/1e6, len(r.Sites), r.Hosts)
}

// PrintTables writes where the time went.
func (r *Report) PrintTables(w io.Writer) {
	seconds := func(s *float64) string {
		if s == nil {
			return "-"
		}
		return fmt.Sprintf("%.3f", *s)
	}
	fmt.Fprint(w, "\nSECONDS AFTER THE LAST HOST ENTERED\tHALF\t90%\tLAST\tHOSTS\n")
	for _, p := range r.Phases {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\n", phaseWords[p.Name], seconds(p.HalfS), seconds(p.MostS), seconds(p.LastS), p.Reached)
	}

	fmt.Fprint(w, "\nPROCESSORS, UNTIL 90% HELD\tBRAID\tOTHER\tSTOLEN\tDISK\tIDLE\tMBIT/S SENT\tBUSIEST\n")
	for _, role := range r.Roles {
		fmt.Fprintf(w, "%d %s\t%s%.0f\t%.0f\n", role.Nodes, role.Name, shares(role.Processors, uses...), role.SentMbps, role.BusiestMbps)
	}
	fmt.Fprint(w, "\nWORK WAITED FOR\tPROCESSORS\tLINKS\tTHROTTLES\tSITE'S NETWORK\tFRAMES DROPPED\tPACKETS DROPPED\tTCP RESENDS\n")
	for _, role := range r.Roles {
		fmt.Fprintf(w, "%s\t%s%d\t%d\t%d\n", role.Name, shares(role.Held, "processors", "links", "throttles", "site"), role.DroppedFrames, role.DroppedPackets, role.Retransmitted)
	}

	var waits, resends []string
	for need := mesh.Need(1); need < mesh.Needs; need++ {
		waits = append(waits, fmt.Sprintf("%v %.3f", need, r.WaitsS[need.String()]))
	}
	for reason := range mesh.Resends {
		resends = append(resends, fmt.Sprintf("%s %d", strings.ReplaceAll(reason.String(), "_", " "), r.Resent[reason.String()]))
	}
	fmt.Fprintf(w, "\nSeconds that the mean host waited for: %s.\n", strings.Join(waits, ", "))
	fmt.Fprintf(w, "Messages sent again: %s. Received twice: %d.\n", strings.Join(resends, ", "), r.Duplicates)
}

// shares returns a column for each name.
func shares(of map[string]float64, names ...string) (columns string) {
	for _, name := range names {
		if share, known := of[name]; known {
			columns += fmt.Sprintf("%.0f%%\t", 100*share)
		} else {
			columns += "-\t"
		}
	}
	return columns
}

func (r *Report) printLinks(w io.Writer) {
	const few = 5
	heading := "\nBUSIEST LINKS\tWAITED FOR\tMBIT/S\tCAPACITY\tUSED TO BE\tLOSS\n"
	for _, l := range r.Links[:min(len(r.Links), few)] {
		fmt.Fprintf(w, "%s%s → %s\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.1f%%\n", heading, l.From, l.To, 100*l.Waited, l.Mbps, l.CapacityMbps, l.UsualMbps, 100*l.Loss)
		heading = ""
	}
}

// PrintAll writes one report whole. Of several it writes a line for each, and the means of the tables of those that committed.
func PrintAll(w io.Writer, reports []*Report) {
	if len(reports) == 1 {
		reports[0].Print(w)
		return
	}
	fmt.Fprintf(w, "%s\n\nSTEP\tOUTCOME\tMB\tSYNC\tSILENT\tWHY\n", reports[0].Job)
	for _, r := range reports {
		fmt.Fprintf(w, "%d\t%s\t%.4g\t%.3f s\t%d\t%s\n", r.Step, r.Outcome, float64(r.Bytes)/1e6, r.SyncS, len(r.Silent), r.Verdict)
	}
	most := slices.Max(each(reports, func(r *Report) int { return r.Bytes }))
	large := those(reports, func(r *Report) bool { return r.Outcome == trace.Committed.String() && 2*r.Bytes >= most })
	if len(large) > 0 {
		mean := Mean(large)
		fmt.Fprintf(w, "\nMeans of the %d largest that committed, which took %.3f s where their links allowed %.3f s:\n", len(large), mean.SyncS, mean.LeastS)
		mean.PrintTables(w)
	}
}
