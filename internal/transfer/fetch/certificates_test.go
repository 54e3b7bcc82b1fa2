package fetch

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
)

func TestARefusedCertificateIsFinalOnlyIfAllServersHaveOne(t *testing.T) {
	data := apitest.Generate(3, 10)
	sound := apitest.Serve(t, apitest.Options{Data: data, TLS: true})
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: sound.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	misnamed := strings.Replace(sound.URL, "127.0.0.1", "localhost", 1) // which its certificate lacks

	trailer, _, err := drain(t, Config{Servers: []string{misnamed, sound.URL}, CAFile: ca}, everything())
	if err != nil || trailer.Totals != data.Totals() {
		t.Errorf("beside a sound spare: %+v, %v", trailer, err)
	}
	_, notices, err := drain(t, Config{Servers: []string{misnamed, misnamed}, CAFile: ca}, everything())
	if !fault.Is(err, fault.Unauthorized) || len(notices) != 1 || strings.Contains(err.Error(), "--ca-file") {
		t.Errorf("without one: %v after %q", err, notices)
	}
}
