package fetch

import (
	"strings"
	"testing"
)

func TestARefusedServerIsQuotedWithoutItsPassword(t *testing.T) {
	for _, server := range []string{"https://ops:secret@root:9400", "ops:secret@root", "http://ops:a/b%?@secret@root", "http://root?token=secret"} {
		_, err := New(Config{Servers: []string{server}})
		if err == nil || strings.Contains(err.Error(), "secret") || !strings.Contains(err.Error(), "root") {
			t.Errorf("%s gives %v", server, err)
		}
	}
}
