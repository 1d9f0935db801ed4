package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var padding = regexp.MustCompile(`^([-+]?)0+(\d)`)

// decimal is a whole number whose leading zeros only pad it, as in --first-host 010. pflag would read that as octal.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error { return d.Value.Set(padding.ReplaceAllString(text, "$1$2")) }

// useDecimals makes every whole number in the flags of a command and its subcommands a decimal.
func useDecimals(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			wrap(flag, decimal{flag.Value})
		}
	})
	for _, sub := range cmd.Commands() {
		useDecimals(sub)
	}
}

type nonEmpty struct{ pflag.Value }

func (n nonEmpty) Set(text string) error {
	err := n.Value.Set(text)
	if text == "" || (err == nil && n.Type() != "string" && isZero(n.String())) {
		return errors.New("it cannot be empty or 0; give a value, or leave the flag out for its default")
	}
	return err
}

// RefuseEmpty is for flags whose zero or empty value would stand for something else, such as all sites or no limit.
// A script whose variable came out so did not ask for that.
func RefuseEmpty(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		wrap(flag, nonEmpty{flag.Value})
	}
}

func wrap(flag *pflag.Flag, value pflag.Value) {
	flag.Value = value
	if isZero(flag.DefValue) {
		flag.DefValue = "" // help knows the zeros only of pflag's own types
	}
}

func isZero(text string) bool { return text == "0" || text == "0s" || text == "[]" }
