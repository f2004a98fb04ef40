"""AWS's SDK 1 for Java cannot change an object's metadata in its usual way: head, edit, copy onto itself.
It knows the header `Content-Length` only as S3 spells it, and the front's are in lower case. Promises 354, 370.

Right: the copy succeeds. Control: the metadata is made afresh.
"""

import aws_java
import scene

JAVA = """
s3.putObject("bkt", "film", "frames");
var metadata = args[3].equals("True") ? new ObjectMetadata() : s3.getObjectMetadata("bkt", "film");
metadata.addUserMetadata("qc", "passed");
try { s3.copyObject(new CopyObjectRequest("bkt", "film", "bkt", "film").withNewObjectMetadata(metadata)); }
catch (Exception error) {
    Throwable cause = error;
    while (cause.getCause() != null) cause = cause.getCause();
    System.out.println("the copy failed: " + cause);
}
"""

aws_java.main(lambda cluster: "".join(aws_java.run(cluster, JAVA, scene.CONTROL)), aws_java.V1)
