package s3_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// signedField returns a field of a request's signature, from its URL or from its headers.
func signedField(r *http.Request, name string) string {
	return r.URL.Query().Get(name) + r.Header.Get(name)
}

// useTokens takes the credentials from a process. The function that it returns sets what that prints.
func useTokens(t *testing.T) (issue func(token string, life time.Duration)) {
	useEndpoint(t, nowhere)
	config, keys := filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "keys")
	must(t, os.WriteFile(config, []byte("[default]\ncredential_process = cat "+keys), 0o600))
	t.Setenv("AWS_CONFIG_FILE", config)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	return func(token string, life time.Duration) {
		must(t, os.WriteFile(keys, fmt.Appendf(nil,
			`{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "b", "SessionToken": %q, "Expiration": %q}`,
			token, time.Now().Add(life).UTC().Format(time.RFC3339)), 0o600))
	}
}

func TestCredentialsAreRenewed(t *testing.T) {
	takesOnlyNew := func(r *http.Request) s3test.Mishap {
		if signedField(r, "X-Amz-Security-Token") != "new" {
			return s3test.Refuse(http.StatusBadRequest, "ExpiredToken")
		}
		return nil
	}
	t.Run("before a part's signature could end with them", func(t *testing.T) {
		issue := useTokens(t)
		issue("old", 2*time.Minute)
		b := open(t, new(s3test.Memory))
		issue("new", time.Hour)
		signature, err := b.Signer(s3.Upload{Key: "file", ID: "1"})(t.Context(), s3.Digest{Number: 1})
		must(t, err)
		requireEqual(t, "the token", signature.Token, "new")
	})
	t.Run("when their file is rewritten", func(t *testing.T) {
		useEndpoint(t, nowhere)
		file := filepath.Join(t.TempDir(), "credentials")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
		t.Setenv("AWS_PROFILE", "night")
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "")
		const profile = "[night]\naws_access_key_id = a\naws_secret_access_key = b\naws_session_token = "
		must(t, os.WriteFile(file, []byte(profile+"old"), 0o600))
		b := open(t, &s3test.Memory{Mishap: takesOnlyNew})
		must(t, os.WriteFile(file, []byte(profile+"new"), 0o600))
		tour(t, b, "night/")
		must(t, os.Truncate(file, 0)) // as in the middle of the next rewrite
		tour(t, b, "day/")
	})
	t.Run("when the store says that they have ended", func(t *testing.T) {
		issue := useTokens(t)
		issue("old", time.Hour)
		b := open(t, &s3test.Memory{Mishap: takesOnlyNew})
		issue("new", time.Hour)
		tour(t, b, "night/")
	})
}

func TestAWrongClockIsCorrected(t *testing.T) {
	useEndpoint(t, nowhere)
	for _, skew := range []time.Duration{-20 * time.Minute, 3 * time.Hour} {
		store := new(s3test.Memory)
		tour(t, open(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			now := time.Now().Add(skew).UTC()
			w.Header().Set("Date", now.Format(http.TimeFormat))
			signed, err := time.Parse("20060102T150405Z", signedField(r, "X-Amz-Date"))
			if err != nil || now.Sub(signed).Abs() > 15*time.Minute {
				s3test.Refuse(http.StatusForbidden, "RequestTimeTooSkewed")(w, r, nil)
				return
			}
			store.ServeHTTP(w, r)
		})), "night/")
	}
}

func TestEachNewObjectAsksForTheEncryptionThatIsSet(t *testing.T) {
	const header = "X-Amz-Server-Side-Encryption"
	for _, c := range []struct{ kind, key, want string }{
		{"", "", " "}, {"AES256", "", "AES256 "}, {"", "nights", "aws:kms nights"}, {"aws:kms:dsse", "k", "aws:kms:dsse k"},
	} {
		useEndpoint(t, nowhere)
		t.Setenv("SLUICE_S3_SSE", c.kind)
		t.Setenv("SLUICE_S3_SSE_KMS_KEY_ID", c.key)
		tour(t, open(t, &s3test.Memory{Mishap: func(r *http.Request) s3test.Mishap {
			want := " " // S3 refuses the headers on other requests
			if op := s3test.Operation(r); op == "PutObject" || op == "CreateMultipartUpload" {
				want = c.want
			}
			if r.Header.Get(header)+" "+r.Header.Get(header+"-Aws-Kms-Key-Id") != want {
				return s3test.Refuse(http.StatusForbidden, "AccessDenied")
			}
			return nil
		}}), "night/")
	}
	for kind, want := range map[string]string{"yes": "must be one of", "AES256": "needs SLUICE_S3_SSE=aws:kms"} {
		t.Setenv("SLUICE_S3_SSE", kind)
		_, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{})
		requireFault(t, err, fault.BadRequest, want)
	}
}

// unconnected opens a bucket at an endpoint that no request can reach.
func unconnected(t *testing.T, endpoint, name string) *s3.Bucket {
	useEndpoint(t, endpoint)
	b, err := s3.Open(t.Context(), name, s3.Link{Transport: direct{http.HandlerFunc(
		func(http.ResponseWriter, *http.Request) { t.Error("a request was made") })}})
	must(t, err)
	return b
}

func TestStoresThatCannotTakeAnExportAreRefusedByName(t *testing.T) {
	requireFault(t, unconnected(t, "https://storage.googleapis.com", "lake").CheckWritable(),
		fault.BadRequest, "Google Cloud Storage")
	requireFault(t, unconnected(t, nowhere, "lake--use1-az4--x-s3").CheckWritable(), fault.BadRequest, "directory bucket")
	must(t, unconnected(t, "https://storage.googleapis.com.example.net", "lake").CheckWritable())
}

func TestTheManualsAddressesCoverAnExport(t *testing.T) {
	for endpoint, exportTo := range map[string]string{
		"https://s3.example.net": "https://s3.example.net/lake/",
		"":                       "https://lake.s3.us-east-1.amazonaws.com/",
	} {
		address, err := unconnected(t, endpoint, "lake").Address(t.Context(), "night/file")
		must(t, err)
		if !s3.IsBelow(address, []string{exportTo}) {
			t.Errorf("%s is not below %s", address, exportTo)
		}
	}
}

func TestNoSignatureCoversWhatGatewaysRewrite(t *testing.T) {
	useEndpoint(t, nowhere)
	tour(t, open(t, &s3test.Memory{Mishap: func(r *http.Request) s3test.Mishap {
		if strings.Contains(r.Header.Get("Authorization"), "accept-encoding") {
			return s3test.Refuse(http.StatusForbidden, "SignatureDoesNotMatch")
		}
		return nil
	}}), "night/")
}
