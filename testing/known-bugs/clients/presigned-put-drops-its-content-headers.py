"""A PUT to a URL from AWS's SDK 2 for JavaScript gets 200, and its signed `Content-Type` is dropped: the front accepts
it in the query, and reads it only from a header. With `Metadata` or `ACL`, such a URL gets 403. Promises 355, 353.
Needs `node` and `npm`.

Right: the type is stored or the PUT is refused. The 403 is only printed. Control: the header is sent too.
"""

import json
import os
import re
import subprocess

import scene

JS = """
const [endpoint, accessKeyId, secretAccessKey, control] = process.argv.slice(1);
const s3 = new (require('aws-sdk').S3)({endpoint, credentials: {accessKeyId, secretAccessKey},
  region: 'us-east-1', s3ForcePathStyle: true, signatureVersion: 'v4'});
const put = async (fields, headers) => (await fetch(s3.getSignedUrl('putObject', {Bucket: 'bkt', ...fields}),
  {method: 'PUT', body: Buffer.from('x'), headers: control == 'True' ? headers : {}})).status;
Promise.all([put({Key: 'film', ContentType: 'video/mp4'}, {'content-type': 'video/mp4'}),
  put({Key: 'other', Metadata: {a: 'b'}}, {'x-amz-meta-a': 'b'})]).then(it => console.log(JSON.stringify(it)));
"""


def prepare(work):
    command = ["npm", "install", "--prefix", work, "aws-sdk@2"]
    subprocess.run(command, check=True, capture_output=True)


def scenario(cluster):
    scene.must("mb", "kh://bkt")
    names = ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"]
    front = [re.search(f"AWS_{it}=(.*)", cluster.said)[1] for it in names]
    command = ["node", "--no-warnings", "-e", JS, *front, str(scene.CONTROL)]
    environment = os.environ | {"AWS_EC2_METADATA_DISABLED": "true"}
    typed, with_metadata = json.loads(
        subprocess.check_output(command, cwd=cluster.work, env=environment)
    )
    print(f"the PUT with metadata got {with_metadata}")
    is_dropped = typed == 200 and "video/mp4" not in scene.must("stat", "kh://bkt/film")
    return is_dropped and "the PUT got 200, and its content type is not stored"


scene.main(scenario, flags=["--s3"], prepare=prepare)
