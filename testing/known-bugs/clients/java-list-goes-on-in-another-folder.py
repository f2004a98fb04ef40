"""`ListObjects` says `EncodingType` url, and does not encode its `Prefix`. AWS's SDK 1 for Java decodes it,
and asks for the next page with the result. So a list of `a+b/` goes on in `a b/`, and one of `t=10%3A00/`
(a Hive partition) in `t=10:00/`. It ends cleanly, short or with another folder's names. Promises 105, 354.

Right: each list has the names of its folder. Control: folders with no `+` or `%`.
"""

import aws_java
import scene

JAVA = """
for (int i = 3; i < args.length; i++) {
    var page = s3.listObjects(new ListObjectsRequest("bkt", args[i], null, null, 2));
    for (;; page = s3.listNextBatchOfObjects(page)) {
        page.getObjectSummaries().forEach(it -> System.out.print(it.getKey() + " "));
        if (!page.isTruncated()) break;
    }
    System.out.println();
}
"""


def scenario(cluster):
    folders = ["canal/", "t=10/"] if scene.CONTROL else ["canal+/", "t=10%3A00/"]
    for folder in [*folders, "t=10:00/"]:
        for number in range(4):
            scene.must("cp", "-", f"kh://bkt/{folder}{number}", input="x")
    lists = zip(folders, aws_java.run(cluster, JAVA, *folders), strict=True)
    wrong = [(it, line) for it, line in lists if line.split() != [f"{it}{n}" for n in range(4)]]
    return "; ".join(f"{folder} has 0 to 3, and its list is {line}" for folder, line in wrong)


aws_java.main(scenario, aws_java.V1)
