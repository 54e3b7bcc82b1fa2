package s3

import "testing"

func TestIsBelow(t *testing.T) {
	roots := []string{"https://s3.example.net/lake/night/", "http://127.0.0.1:8333", "http://minio.invalid/lake/"}
	for target, want := range map[string]bool{
		"https://s3.example.net/lake/night/a.parquet?uploadId=../..": true,
		"https://S3.Example.net:443/lake/nig%68t/a%20b/c":            true,
		"http://MINIO.invalid/lake/a":                                true,
		"http://127.0.0.1:8333/any/thing":                            true,

		"https://s3.example.net/lake/night":                     false,
		"https://s3.example.net/lake/nightly/a":                 false,
		"https://s3.example.net/lake/night/../day/a":            false,
		"https://s3.example.net/lake/night/%2e%2e/day/a":        false,
		"https://s3.example.net/lake/night/..%2Fday/a":          false,
		"https://s3.example.net/lake/night/..%5Cday":            false,
		"https://s3.example.net/lake%2Fnight/a/b":               false,
		"https://s3.example.net/lake/night//a":                  false,
		"http://s3.example.net/lake/night/a":                    false,
		"https://s3.example.net:8443/lake/night/a":              false,
		"https://s3.example.net.example.org/lake/night/a":       false,
		"https://s3.example.net@example.org/lake/night/a":       false,
		"https://example.org#@s3.example.net/lake/night/a":      false,
		"https://example.org/https://s3.example.net/lake/night": false,
		"http://mİnio.invalid/lake/a":                           false,
		"http://m%C4%B0nio.invalid/lake/a":                      false,
		"http://127.0.0.1:83330/a":                              false,
		"/lake/night/a":                                         false,
		"":                                                      false,
	} {
		if IsBelow(target, roots) != want {
			t.Errorf("%s is below them: %t", target, !want)
		}
	}
	if IsBelow("https://s3.example.net/lake/a", nil) {
		t.Error("a URL is below none")
	}
}
