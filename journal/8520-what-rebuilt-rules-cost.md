# 8520. What rules that are built again cost, and what stays open

**Found by** an independent model that tested patches and the builder after their fixes. It ran real daemons.

**More steps.** The same source takes 5 to 9% more steps than its build by 82cbe12b. One rule could change 58,100 rows and now 53,400, and one field could grow to 60,250 records and now 57,500. The cause was not traced. The owner's trial tries waiting timers and loading, so nothing tells the owner of a move that no longer fits.

**A host that builds at each start** is refused after the update if the mended builder translates its files otherwise: an enum member that oxc cannot fold, or an imported folder that is a link. [8408](8408-the-same-files-built-by-another-release.md) compares the translated files, so it does not know them again. The error says to start without `game`, and the changelog names the cases. Comparing with the earlier translation too would be code only for old programs.

**`import * as` of a JSON file** now builds only as `name.default`, so taking it apart is refused although that was right. The error gives the plain import to write.
