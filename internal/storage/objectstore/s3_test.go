package objectstore_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

const mockSecret = "mock-secret-key"

// openMockBucket serves a bucket with handler. It returns the path of the
// default credentials file, which does not exist; no other source is set.
func openMockBucket(t *testing.T, options objectstore.Options, handler http.HandlerFunc) (bucket objectstore.Bucket, credentialsPath string) {
	directory := t.TempDir()
	for _, name := range []string{"AWS_PROFILE", "AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, "")
	}
	credentialsPath = filepath.Join(directory, "credentials")
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(directory, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return openBucket(t, "s3://bucket?region=us-east-1&endpoint="+server.URL, options), credentialsPath
}

func respondWith(statusCode int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprint(writer, body)
	}
}

// echoAuthorization returns the request's Authorization header as the content of every object.
func echoAuthorization(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
	fmt.Fprint(writer, request.Header.Get("Authorization"))
}

func TestS3PutHasChecksumForObjectLock(t *testing.T) {
	bucket, _ := openMockBucket(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body) // A failure changes the digest.
		digest := sha256.Sum256(content)
		if request.Method == http.MethodHead {
			writer.WriteHeader(http.StatusNotFound)
		} else if request.Header.Get("X-Amz-Checksum-Sha256") != base64.StdEncoding.EncodeToString(digest[:]) {
			respondWith(400, "<Error><Code>InvalidRequest</Code><Message>Object Lock requires a checksum</Message></Error>")(writer, request)
		}
	})
	require.NoError(t, objectstore.CreateSmallObject(t.Context(), bucket, "a", []byte("content")))
}

func TestS3ProxyPageIsAnOutage(t *testing.T) {
	for _, statusCode := range []int{404, 200} {
		bucket, _ := openMockBucket(t, objectstore.Options{}, respondWith(statusCode, "<html><body>no backend</body></html>"))
		readErr := bucket.ReadObject(t.Context(), "a/b", 0, 1, io.Discard)
		_, listErr := bucket.ListObjects(t.Context(), "a", "", 1)
		require.Error(t, readErr, "status %d", statusCode)
		require.NotErrorIs(t, readErr, objectstore.ErrNotFound)
		require.ErrorContains(t, listErr, "no backend")
	}
}

func TestS3DeleteAcceptsNoSuchKey(t *testing.T) {
	bucket, _ := openMockBucket(t, objectstore.Options{}, respondWith(404, "<Error><Code>NoSuchKey</Code></Error>"))
	require.ErrorIs(t, bucket.ReadObject(t.Context(), "a", 0, 1, io.Discard), objectstore.ErrNotFound)
	require.NoError(t, bucket.DeleteObject(t.Context(), "a"))
}

func TestS3ListingMustBeOrdered(t *testing.T) {
	const listing = "<ListBucketResult><Contents><Key>d/2</Key></Contents><Contents><Key>d/1</Key></Contents></ListBucketResult>"
	bucket, _ := openMockBucket(t, objectstore.Options{}, respondWith(200, listing))
	_, err := bucket.ListObjects(t.Context(), "d", "", 2)
	require.ErrorContains(t, err, `lists "d/1" after "d/2"`)
	_, err = bucket.ListObjects(t.Context(), "d", "d/3", 1)
	require.ErrorContains(t, err, `lists "d/2" after "d/3"`)
}

func TestS3EmptyListingOfAFailingServerIsAnOutage(t *testing.T) {
	for statusCode, code := range map[int]string{404: "NoSuchKey", 500: "InternalError"} {
		bucket, _ := openMockBucket(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Query().Has("versioning"):
				respondWith(200, "<VersioningConfiguration/>")(writer, request)
			case request.URL.Query().Has("list-type"):
				respondWith(200, "<ListBucketResult></ListBucketResult>")(writer, request)
			default:
				respondWith(statusCode, "<Error><Code>"+code+"</Code></Error>")(writer, request)
			}
		})
		objects, err := bucket.ListObjects(t.Context(), "d", "", 2)
		require.Empty(t, objects)
		require.Equal(t, statusCode == 500, objectstore.IsRequestFailure(err), "status %d gives %v", statusCode, err)
	}
}

func TestS3RedirectNamesRegion(t *testing.T) {
	bucket, _ := openMockBucket(t, objectstore.Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		writer.WriteHeader(http.StatusMovedPermanently)
	})
	_, err := bucket.GetObjectSize(t.Context(), "a")
	require.ErrorContains(t, err, `region is "eu-west-1"`)
}

func TestS3CredentialErrorsOmitSecrets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	bucket, _ := openMockBucket(t, objectstore.Options{CredentialsFile: path}, echoAuthorization)
	for _, format := range []string{"aws_secret_access_key %s", "= %s", `"%s`, "[%s", "aws_secret_access_key = `%s"} {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "[default]\n"+format+"\n", mockSecret), 0o600))
		_, err := bucket.GetObjectSize(t.Context(), "a")
		require.Error(t, err, format)
		require.NotContains(t, err.Error(), mockSecret)
		require.ErrorContains(t, err, path)
	}
}

func TestS3DefaultCredentials(t *testing.T) {
	bucket, path := openMockBucket(t, objectstore.Options{}, echoAuthorization)
	readAuthorization := func(fileContent string) (string, error) {
		if fileContent != "" {
			require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
		}
		content, err := objectstore.ReadSmallObject(t.Context(), bucket, "a", 1<<10)
		return string(content), err
	}
	for _, fileContent := range []string{"", "[other]\n"} {
		authorization, err := readAuthorization(fileContent)
		require.NoError(t, err)
		require.Empty(t, authorization)
	}
	// A changed file applies to the next request.
	for _, keyID := range []string{"first", "second"} {
		authorization, err := readAuthorization("[default]\naws_access_key_id = " + keyID + "\naws_secret_access_key = " + mockSecret)
		require.NoError(t, err)
		require.Contains(t, authorization, "Credential="+keyID+"/")
	}
	missingProgram := filepath.Join(t.TempDir(), "missing")
	for setting, expected := range map[string]string{
		"aws_access_key_id = only":                      "partial static credentials",
		"credential_process = " + missingProgram + " x": missingProgram,
		"credential_process = " + missingProgram:        "needs an argument",
	} {
		_, err := readAuthorization("[default]\n" + setting)
		require.ErrorContains(t, err, expected)
	}
	t.Setenv("AWS_PROFILE", "misspelled")
	_, err := readAuthorization("")
	require.ErrorContains(t, err, "misspelled")
}

func TestS3MissingBucketIsNoMissingObject(t *testing.T) {
	for body, isMissing := range map[string]bool{
		"": false, "<html>no backend</html>": false, "<ErrorPage>no backend</ErrorPage>": false,
		"<Error><Code>NoSuchBucket</Code></Error>": false, "<Error><Code>NoSuchKey</Code></Error>": true,
	} {
		bucket, _ := openMockBucket(t, objectstore.Options{}, respondWith(404, body))
		_, err := bucket.GetObjectSize(t.Context(), "a")
		require.Equal(t, isMissing, errors.Is(err, objectstore.ErrNotFound), "body %q gives %v", body, err)
		require.Equal(t, !isMissing, objectstore.IsRequestFailure(err), "body %q gives %v", body, err)
	}
}

func TestS3DeleteAcceptsStatus200WithoutABody(t *testing.T) {
	bucket, _ := openMockBucket(t, objectstore.Options{}, respondWith(200, ""))
	require.NoError(t, bucket.DeleteObject(t.Context(), "a"))
	bucket, _ = openMockBucket(t, objectstore.Options{}, respondWith(200, "<html>no backend</html>"))
	require.Error(t, bucket.DeleteObject(t.Context(), "a"))
}

func TestS3PartialListingOfAFailingServerIsAnOutage(t *testing.T) {
	for statusCode, code := range map[int]string{404: "NoSuchKey", 500: "InternalError"} {
		bucket, _ := openMockBucket(t, objectstore.Options{}, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Query().Has("versioning"):
				respondWith(200, "<VersioningConfiguration/>")(writer, request)
			case request.URL.Query().Has("list-type"):
				respondWith(200, "<ListBucketResult><Contents><Key>d/1</Key></Contents></ListBucketResult>")(writer, request)
			default:
				respondWith(statusCode, "<Error><Code>"+code+"</Code></Error>")(writer, request)
			}
		})
		objects, err := bucket.ListObjects(t.Context(), "d", "", 2)
		require.Equal(t, statusCode == 500, objectstore.IsRequestFailure(err), "status %d gives %v", statusCode, err)
		require.Equal(t, statusCode == 404, len(objects) == 1)
	}
}
