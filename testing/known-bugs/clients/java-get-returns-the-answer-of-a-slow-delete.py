"""After a multi-delete that took over 10 s, AWS's async client for Java gets its XML as an object's bytes.

The front sends `100 Continue` to a request that did not ask for it. The SDK's default (Netty) client takes
that for the final answer, and pools the connection. The next request on it is given the delete's 200.
So a GET succeeds with other bytes, or after a tagging with none. Promises 6, 9, 105.

Right: the GET gives the object or fails.
Control: the gateway is paused for 3 s, and not 15.
"""

# Takes about 50 s.

import aws_java
import scene

JAVA = """
for (var slow : java.util.List.of("delete", "tagging")) {
    s3.headObject(it -> it.bucket("bkt").key("film")).join();
    new ProcessBuilder("kill", "-STOP", args[3]).start().waitFor();
    var waker = new ProcessBuilder("sh", "-c", "sleep " + args[4] + "; kill -CONT " + args[3]).start();
    var scrap = ObjectIdentifier.builder().key("scrap").build();
    var tags = Tagging.builder().tagSet(Tag.builder().key("a").value("b").build()).build();
    try {
        if (slow.equals("delete")) s3.deleteObjects(it -> it.bucket("bkt").delete(all -> all.objects(scrap))).join();
        else s3.putObjectTagging(it -> it.bucket("bkt").key("film").tagging(tags)).join();
    } catch (Exception error) { System.out.println(slow + " failed: " + error.getMessage()); }
    Thread.sleep(200);
    try {
        var got = s3.getObject(it -> it.bucket("bkt").key("film"), AsyncResponseTransformer.toBytes());
        System.out.println("got '" + got.join().asUtf8String() + "'");
    } catch (Exception error) { System.out.println("the get failed: " + error.getMessage()); }
    waker.waitFor();
    Thread.sleep(2000);
}
"""


def scenario(cluster):
    scene.must("cp", "-", "kh://bkt/film", input="frames")
    lines = aws_java.run(
        cluster, JAVA, cluster.nodes("gateway")[0]["pid"], 3 if scene.CONTROL else 15
    )
    bugs = [f"a GET {it[:70]}" for it in lines if it.startswith("got") and it != "got 'frames'"]
    return "; ".join(bugs)


aws_java.main(scenario, aws_java.V2)
