"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qZaTXWmC5`OKO$<%G?*pe(uqDYD)KoEBVBz2GN#EIj?X`7_e{Quuk$hL?jJ3W0mGY8}G%nHi|cK6#GK5V!9O}$zF#-"
    b"7&6Njg87;qf!czV8@Z)BL4d?Ck7pZx8hShqZ}gl2p(8`lPdF58so7<FfreyXlBye8)--XsamJrRV2}>JnZd$yKwfT9Sq"
    b"-HT$*yAy{C!eA^13mqDECra97r{g2nl+1bTxc6px7<LR8?hlk>@S{3P|{T|m~a52As`92jA7$7At2W%FJ)w2fozxL!Wu"
    b"40K$tKYuA|InkArOtvadFp+Wd^)h}Ju3nGE59E<?pGBffa7*}HXJUh){76e(on$d@Z>CsKKkp}NrcmgHi8tCQg-{%{iD"
    b"z8;NL2U6HK_4MM0f&<lpw^^CZiu(v(on8U08-!@-{arvLY!uLp?VO^);j2LZ}dyD!M5SpxoGo}fEGo9`WQvY=l(_(eJU"
    b"2I(v#g;$@6MSu`{*V5H!8s?eYw&KU*FwRi6f2PafaBvwe2)=%fhl`8Jd>St>ehLD8`s(bLSEF&5<&Q#lE)ri|OvlqGql"
    b"Zu449?F7=VzC*S%3~Q-cDwd>2x}Yr_)6;-?GimkL&#W<zO~T%=P{G;~Grd-(VQ3+ZkL5-<B9hlabJR^@QK;@Nzg9#cBO"
    b"Svv-taVaV7sB&CSLC`56FH%|;GQ?$9T(mb(Wr4eRASIcM2^Y1->{n?|hs|_Ug*G=8ox6SH!l_&p6BF$UxzU4x@7}&S|8"
    b"IEUR6a|y!)3bZ4jyQ3*hv|rIYE!P(?z`53Olt<Nbh8j#YNek!=rSz|CiA0%`9ob|km2$xrW8C<zIgHCjaOjz_3PKA`1*"
    b"C%#En~5lqR%-cuY{ig??jN1v#fKKsU$4_AWg?zXk9m)dP%gPMR-JzvB1nuD!eJJ9#DR6##AECqY(7$TCD)uL1qTjMnb}"
    b"{nG{3&|g1Hl)8fSAhYm>FGfgp_)lZg;XhqSDF0-bC>YN_oXv|ppm9V2JQ$0oxZ{uDKPiWZt8ZR+0U}rLp@}e-D`=xdjO"
    b"F^ya|A(x`Q}YaPsXzak~i&<uYMebF;Z{Y|LMxaA=?UVpN#UMsg<_Y=g+2*+SI<RN`27X<z_Aof2KJjh;aKzuParS4T#T"
    b"L+1h}BtF*R$-`15b6?bMop6BRNF>yR`WmRc8)5re9@oU8eSDxRvE2ty?(w%RF5JwNW`<RNi;`F96OMg7uSyPs>@e$n5S"
    b"7$DH4krOF<zrq#!|^1Du3A83=flx7@(l~VxVX3+jmF~ut3yW5M;DG54X5+0e9RdoN)Q0#>zWXM`GY|y$*re%8dIsHkMF"
    b"V&N^;+Cs9;eTZ{KT;sMMm%uYo=q6|4jui3*dV@(fq&D8V4$m+J&Ga2|W#v(NaKb63G!J<yL?1C1_&DDiNo<H>xHmA)%H"
    b"AGsf#P9>9%E*w13sx0{9sT3zE_3Zb8P-QGQ(A6HepA!c`$@o!ak~`Y?K5&s@W~vrXIM1DZRLf5Z;mS%XeEucETJGsA7f"
    b"ag~2wa{`;=-T*&cv9NwsjEw+_O)T*GrJ!?%Z_^NRR~)ssZ`bMM9+rj*l+jOjZmBtfjfMHE75L6{cxm0VtOiq$@>LLo?)"
    b"EN~JZJu(rb#c9SySa4M#)LSfrca%UZpA$CM;AzZ@<I#i*Tb`g8PNVS34nB9u9tU&&y-+J~Lxkd8!8#{}lgl)ZkqtPtGK"
    b"1G|6EAH_kqw6P!klAPyjEabtPccC0<>jUH27S%a90U6*vbZFbH_+7~9Du!e?ko)JT{H>`kk4)qRd8QqSitY|G@#CfUf$"
    b"v&C>qajO)nE@pw}$YP@cN!&jVpfin0Yv6{Z<AO^Y{i8HT91Y2%XwQI<=A*fT~%xIjb_f}d3ou6LXgUr;}!sIWi*IypT}"
    b"q`$<6*qxqvK=3#v4US2R2jrR|owW0z$>O4<QP=_|N3u%WZAOvnABv<!Fed_+1%Tsxw16q*E}mmvdHd53J^LW3>8-#2M;"
    b"A|(*@6a0mem{B5J_XWXnPudh=+pd_JUlg5)|u_N>hV=h;yx**DzgcWAeQ8-@EFmnOE3_XUSS?9NJ4;BF-8gueHf(>t6@"
    b"H+EDKhu4^aT<EfG5Z&3YDg~KbnV84Ei<{97n??o6SXypfPJ{`w+?P>L+TjRMs)<`luJwKhKm02I{6(b4k`B5aofPRXqB"
    b"-a4ocX@7Codz{8SAM)@ML5HD>+{d&BG*fh-#Ev01Lk2`AYOxbri%%x)_(t?oD$e;y)PGuT!IVq^YbDlyaquxpQriSOQ3"
    b";^zuh&sZ<5Q3qoc!lloDY?)`mD<WCifhA2b&o{Lpy@Ys5E7bj1ODT!pC=YV$A69l*FahOdhkEGwai|A3g9`+UucT-7B2"
    b"jKlT{m)<}kzz{%RWP}9(bkU#B5-QnyFYZ?d$Yu-usp>VH2dK8SB>n=9hWfd}Z(s=5vb5I_AFlg^<Iq-^%4+aJ;o@Tl`+"
    b"3()TJZj{b>Ut@{grK+5YVM<Y69}J>wMS7f4^q>BNYFDb1Lk<`N#O0M5(+7w8O^+<OdbRxC9AJzZwh&0j`fD9RKN;i&>c"
    b"2BMar3fcfvU&O756H_wgMvHx)e9L5vVvWDXgUEpR1wtwfsRWttqS8}!LxRX~k^hYwMJK*o%O)g+My*CR~Xn@}@{rE}>x"
    b"$_Bu%wuE${z(|)`V&acF`~|c?TOsAS8hOPM?^{y{Rr;&r=%UcxPr{#lhGgCHAE#yDAEBK7GSDu1@;T!Mv?{=WL~|7_7!"
    b"5eh5&KUTpC}&sY)e$qWY%7jOyk3AMq0+E`a`@9NH>iZ(0bmhy4>XE7f%9+5$XNt~4B%mu^hEh3X1nVSd~h({vtStX;!)"
    b"vQWBO1NC2*X4BcX)xPtBphXS&U41oc(BSN-=)CBC#;!kCwTE2aKC^LN0l+)_;2Ol2n1#6o`})MqTPbTHK~7!`24QjU>u"
    b"Vw5z<*a3RR{ky(@?(~tvlt*C07G!xyaYB-+nMI-*x1b9rHT-S0G(6nl9K1<j+qH?wohs1aV<JK6(HBGm41<?-Thn$_&6"
    b"$9z>`C0aBzyE^XZS^BpaHJHmLuVLJPwxW4W9*BuAQU#(bH(BD?Bp*^Wf_`3wem(h&{@gyo|pALXreu51(p>|8WfTAkiK"
    b"=y|!%nA(<*RNj$6X=f>>vZ>S80)@&A;J=PADoG#>a?5P_r$9I{igrG0%olP)!*-ZU-q8cP+xxUeAd&a`I~%H{@45A6m~"
    b"}}4I&u6jATU)%Y7NRc`IUV!-(AYhC|x2$PMZoSoY_cKE3JRuV)X@sYYzK?CPKN<=ItNJ;^#hZ2#>(H-E#A(BQ}{j0;$Q"
    b"vyiB5=RGYW0{BoM%mjd-Sdk9gn@vxjRl|Dz?C75?yZVLHbbdhH^yBi6=+JYu>>8ZP&h?Xh&;EPVaVWa&+2=2vWL%5"
)


def chances() -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(TABLE)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
