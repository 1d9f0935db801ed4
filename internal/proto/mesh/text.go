package mesh

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// Abridge bounds a text to so many bytes, of which the last 35 then stand for the whole. Different texts stay different.
func Abridge(text string, most int) string {
	const dotsAndHash = 3 + 32
	if len(text) < most {
		return text
	}
	return fmt.Sprintf("%s...%x", text[:most-dotsAndHash], xxh3.HashString128(text).Bytes())
}

// Printable makes a user's text safe to show. Control characters, invalid bytes and backslashes are escaped as in Go.
func Printable(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
