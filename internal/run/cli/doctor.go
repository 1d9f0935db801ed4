package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/braid-net/braid/internal/ops/doctor"
)

func newDoctorCommand() *cobra.Command {
	return newInquiry(&cobra.Command{
		Use:   "doctor",
		Short: "Check a node's files, certificate, socket buffers and reach, and say what to fix",
		Long: `Check a node's files, certificate, socket buffers and reach, and say what to fix.

Run it on the node's own machine, whether the node is running or not. It fails
if a check does; warnings do not count.`,
		Args: cobra.NoArgs,
	}, func(q *inquiry, _ []string) error {
		findings := doctor.Examine(q.Context(), q.nodeFile)
		err := q.print(findings, func(w io.Writer) {
			for _, f := range findings {
				fmt.Fprintf(w, "%s\t%s\t%s\n", f.Verdict, f.Check, f.Detail)
				if f.Fix != "" {
					fmt.Fprintf(w, "\t\tfix: %s\n", f.Fix)
				}
			}
		})
		if err == nil && slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Fail }) {
			err = errors.New("some checks failed")
		}
		return err
	}).withJSON()
}
