package archive

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/s3"
)

func TestANodeRefusesACatalogThatItsMemoryCannotHold(t *testing.T) {
	const memory = 64 << 20
	content := bytes.Repeat([]byte(" "), memory/8)
	for _, statesLength := range []bool{true, false} {
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if w.Header().Set("ETag", `"tag"`); statesLength {
				w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			}
			_, _ = w.Write(content)
		}))
		t.Cleanup(store.Close)
		for name, value := range map[string]string{
			"ENDPOINT_URL": store.URL, "ENDPOINT_URL_S3": store.URL, "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret", "REGION": "us-east-1",
			"EC2_METADATA_DISABLED": "true", "CONFIG_FILE": os.DevNull, "SHARED_CREDENTIALS_FILE": os.DevNull,
		} {
			t.Setenv("AWS_"+name, value)
		}
		bucket := Open(s3.Location{Bucket: "lake", Key: "grid"}, flow.NewStorageLedger(memory/4), memory)
		if _, _, err := bucket.Catalog.Head(t.Context()); fault.ReasonOf(err) != fault.TooLarge || isGone(err) {
			t.Errorf("with a stated length (%v), got %v", statesLength, err)
		}
	}
}
