package fault

import (
	"encoding/json"
	"regexp"
	"strconv"
)

// wordings are how release fd531f7c, which has no reasons, tells these failures apart. It reads the same words
// in our errors, so they must not change while it may run beside us. This file goes when it no longer may.
var wordings = []struct {
	code   Code // or none, if the words may be quoted in another failure
	words  *regexp.Regexp
	reason Reason
}{
	{Unavailable, regexp.MustCompile(`^nothing serves `), Unserved},
	{"", regexp.MustCompile(`: the query needs a newer release than this node runs|^the query needs a newer release`), TooNew},
	{Unavailable, regexp.MustCompile(`^it is upgrading its disk$`), Upgrading},
	{Unavailable, regexp.MustCompile(`^another process answers at the address that its peers have for this node$`), Twin},
	{Unavailable, regexp.MustCompile(`^it reaches no follower$`), Alone},
	{BadRequest, regexp.MustCompile(`^this query server is too old to say whether the request was withdrawn;`), AttemptsNeeded},
	{ShardUnavailable, regexp.MustCompile(`^it cannot take item (\d{1,9}): `), ItemRefused},
	{Internal, regexp.MustCompile(` is contested: before the upgrade, a replica lost it and the others disagreed;`), Contested},
}

// UnmarshalJSON reads an Error from a link or a response. One that has come from or through a process of
// fd531f7c gets the reason that its words stand for.
func (e *Error) UnmarshalJSON(encoded []byte) error {
	type fields Error // without this method
	if err := json.Unmarshal(encoded, (*fields)(e)); err != nil || e.Reason != "" {
		return err
	}
	for _, w := range wordings {
		if match := w.words.FindStringSubmatch(e.Message); match != nil && (w.code == "" || w.code == e.Code) {
			if e.Reason = w.reason; e.Reason == ItemRefused {
				e.Item, _ = strconv.Atoi(match[1]) // nine digits fit
			}
			break
		}
	}
	return nil
}
