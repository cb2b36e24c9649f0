import sys,statistics as s
R=[list(map(int,l.split()[1:])) for l in sys.stdin if l.startswith('T ') and len(l.split())==14]
if R:
    N='turn slack upq trip caut inuse lead unsure send waited'.split(); W=[r[12] for r in R]
    print(len(R),' '.join(f"{n} {sum(r[i]*w for r,w in zip(R,W))/max(1,sum(W)):.{2 if i==5 else 0}f}" for i,n in enumerate(N)),'restamp',max(r[10] for r in R),'rep',max(r[11] for r in R))
