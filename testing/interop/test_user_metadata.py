"""User metadata outside ASCII, as real clients sign and encode it."""

import re
from unittest import mock

from botocore.auth import S3SigV4QueryAuth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from .harness import RawCase, exchange, fetch

SUMMER = "=?UTF-8?B?w6l0w6k=?="


class UserMetadata(RawCase):
    def stored(self, signed: str, encoding: str = "utf-8") -> str:
        request = self.sign("PUT", "/a", {"x-amz-meta-m": signed})
        headers = dict(request.headers) | {"x-amz-meta-m": signed.encode(encoding)}
        self.assertEqual(fetch("PUT", request.url, b"x", headers), (200, b""))
        return self.s3.head_object(**self.at("a"))["Metadata"]["m"]

    def test_latin_1_is_taken_for_the_utf_8_that_was_signed(self):
        self.assertEqual(self.stored("été", "latin-1"), SUMMER)

    def test_a_wide_space_may_be_signed_as_it_is_or_as_a_plain_one(self):
        as_plain = self.stored("山田\u3000太郎")
        with mock.patch.object(SigV4Auth, "_header_value", lambda _, it: re.sub(" +", " ", it)):
            self.assertEqual(self.stored("山田\u3000太郎"), as_plain)

    def test_encoded_words_are_decoded_by_their_charset_or_kept(self):
        for words in "=?ISO-8859-1?Q?=E9t=E9?=", "=?utf-8?q?=C3=A9t?= =?utf-8?b?w6k=?=":
            self.assertEqual(self.stored(words), SUMMER)
        for text in "=?=", "=?what?=", "=?Shift_JIS?B?jlKTYw==?=", "=?UTF-16BE?B?AGE=?=":
            self.assertEqual(self.stored(text), text)

    def test_a_signed_header_may_be_in_the_query(self):
        request = AWSRequest(
            "PUT", f"{self.front.endpoint}/{self.bucket}/a?x-amz-meta-m=1", {"x-amz-meta-m": "1"}
        )
        S3SigV4QueryAuth(Credentials(*self.front.keys), "s3", "us-east-1").add_auth(request)
        self.assertEqual(fetch("PUT", request.url.replace("m=1", "m=2"), b"x")[0], 403)
        self.assertEqual(fetch("PUT", request.url, b"x"), (200, b""))
        self.assertEqual(self.s3.head_object(**self.at("a"))["Metadata"], {"m": "1"})

    def test_sdk_1_for_java_can_tell_standard_headers_from_metadata(self):
        self.put("a", b"x", Metadata={"m": "1"})
        for method in "GET", "HEAD":
            request = self.sign(method, "/a", {"User-Agent": "aws-sdk-java/1.12.780"})
            names = set(exchange(method, request.url, None, dict(request.headers)).headers)
            self.assertLessEqual({"Content-Length", "ETag", "x-amz-meta-m"}, names)

    def test_text_that_a_client_has_signed_and_not_sent_is_refused_with_its_cause(self):
        request = self.sign("PUT", "/a", {"x-amz-meta-m": "山田"})
        answer = fetch("PUT", request.url, b"x", dict(request.headers) | {"x-amz-meta-m": "??"})
        self.assert_error(answer, 403, "SignatureDoesNotMatch")
        self.assertRegex(answer[1], b"x-amz-meta-m .* outside Latin-1")
