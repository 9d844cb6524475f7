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
    b"c-p;MSCiYgvVN7<UXN$S8pTl}#Y`fDU=kH3Ijp_ob+-Qh@3>GRoA%vuojO$qReETkksAGVqGU;hldt^y1n*m`)o-1h2L"
    b"s$X&=1pAt9ACriz^z6e=shMC%T#D{HZmvHT~r+4*bA1hr@RJQL}GbjW+rEDsZEK2NP%NM$D5zyzo3v;!|^!5<yHW8c`h"
    b"jw5S;Znh=85)wmO~SjL-*Htk5{sjL{rhKpo*vpmtmiRoc=^ZrD4ucwyJ7H{}*i&1B6I36#`!=Xa^`PjO!yyWIE9Fxwd+"
    b"Z|1<F}HSWGW+c8tle%8ohaSyN%SQzTIXk1*E7rYF~w)Ci;I`tZf|rwo=)fPSGPAZY(I(wjrnc?t2>++rZu-cO7AiD-Ra"
    b"yzG-d>k_FLL7F0aNW$&+lq|Cjr-s_o?a*kYYd=lP)B@3*^Wj?cEZ*}ncnub4tnz_7P(_>cN+qIa79x{ig2y;H+a>+$o)"
    b"{Wuf8x7ZKv1oWwO)_UIO@%qUBxTb>olAXpsYh`IQ#-Cn#VQ8)A^SNca(Wg&Qgd+VrHo9)NJ0pj9R~MSa@;p5r?OFE2Az"
    b"HWlGtY~53s|-n6rT>m)%?G%&^@^B>-iJ(5zt@6r4``s72R@&S`Xh=^dG;I-|xnAO8A?a{LvDoX`KhB9lriNKYIGK=*db"
    b"wKb6e|zk1}%dGU8ef8Mt9F~(l|)bR#KJFTr4d^>8KvE3OMUjV)M=>RfnbP(*5Mn`A|6m+0)?uMX4)3z7lZx!tumR9_*>"
    b"TnHXW;q@@UCSL$CllNCqvIPmgVA_AGo90;IKAuPKqJNR$&Vdv^?JSGcxITkPxPY1zUmCRBTZX=Nc5uftMeEA{^)w5!4;"
    b"4%)abNdzU&VM<EdtGg?xG4?_XUF`=j1)G%~_Xpf$Pk+|#;a6UskO*?M+yd0|+NWn$uMg>iRCozFGICvD58(Y$|kJ-MDv"
    b"4a1xp0b!=&_?Cx>=|$mRc;#vMT9#?gL!^kfLEGQxOTjpPSCdTYLw*ACegAUbPWs{%2k@QbdHcKdQ<pK3RQ8U{r-tLx^z"
    b"pR*X2u9*+`Fa+m{^1H?!{aZ?OzC$6DbOnEROu#o|uj&vXi|;Qpof+u_7xy>Mz#p(oRnMt&Ld4xyP*hq(7LeET}lXB_s}"
    b"_v{L^f-gr2v@Beo3<osdb_BO@YcvIT@`@!G0DaOjic*(TxvftzJck+rpHONoD<8QSZJN$y@<Y+BB!|t#jh^#dpKe^DVG"
    b"qk5>_(E&n6FvCs+IFq6Id=ld+P&*>|Ke&g8JY7y330IPGh=GH)=PHQ`tx!)=#6a09PKb6Ro`f9vlz;QRU>8h(D1=QJ+O"
    b"=C-SNb*!{foGmK)$8i0Iwwc>Y~G8%2X~rxRcQJZ}$2Gl#1C!?<aCK8^yyKVrbIo9FF%zP^0X?ayqFCz}KR)-bT0K=~Zn"
    b"*ME`EfBIe_q8#)o-k!R7<?iu^x$Wb(x3&HRh|tCR8eiP^@hh;NG52u}JOYUjzrU$SkzAW0u;1^Txd#nm^xx{+@A!XipZ"
    b"-Jsr>8d9&orFfV~hs#V77k}^b7y^nQnu@vuAsu48m5cr$ZDcvi2R~=lyo!9`Gk$T1|%Sa6U5A&o%vI-~7`xzA(qbZuFs"
    b"YS3c%RwyYQE@7OP^J-#>*<(XVn?^}iek$+X}-1P*P_50tj^VXI7t@gh=g(S3+I^S+{8f~{9AA|4TGhbnCU!R?Kr!y;LG"
    b"=7aSojXw9@HE^-6-;C@I|hJJ;Ni%_@nO?D8bAL~vvWtgfvmoN<X}blk6PXCduQne^O_-wiiSVtD9cz)Up!1lS$#k31pb"
    b"l$euo96;&s5>x?0m*WEJhAFo*n>8{H(JV{$oqNWpw3iWU^`YwLfXgAViT*^>{iB*gn4AtDX@OHmtyt6A$waJOiT+W~9P"
    b"E{(zY$Acaa$!>feHu>i+*#FP&^wO#i*giiSn<0?L^FLqC-1>YAm5}$~euBtsodJMr8(ZAh=XbTeh!<(~0+vn}klMVi<T"
    b"0ArE>6~WC;KuO8K#T#qj|)$%id6%a&odc!#~e@y=%iG9}hmT_oOu#cFl<|-{Jp73#sLVJWa(x#LFU%lcfOhNgNkIeK4b"
    b"xF`aQSe$X1Gg9nbo0PD1CN3T_y$@)3yB34-m^ktpMEC%CCmGAV6RCrc-AyM72$+C<iaw1u&*H<B~I`sUK0{)dMau(GSZ"
    b"qj5yYnqiGQ+WM%G8T;k{%qf_bnEoGlS#ObkCsTMgHBoDHAh3ki`KQf?~Mli>!Im{nD3;9hU5NVWEq}I<Uxs?SrC;K{~f"
    b"24N)Yeiv1!X%-R~IVjMY{eF(k1-6~HL!Ups7pYJS2JZK0~?VwlGezt{{&jXoUU{=iFPdRp&}dZYy0x6IY1jaDn5*FVYU"
    b";%cBnW1TY{oG{g~03yrEfJeJA@>hjd)YJF~C{GJ~SaYc58EVYMN1f|;x?`)($A0*TXX_fSq}T3GJYdf~oy})DC^(I~h{"
    b"sDxDmu{7t<p)@aS5W8T`hsa_*iC(sMa6tf8tz_ijF8Hg{TBTXS3)%2ycE^IuDV{3LxZD+z?M}k<bf5Di;SGyUC?cD}b*"
    b"|NR<JV<V+(em*n&!nx-;KB61YrLhu-ve^CgT+`xQ}b4aUIx)uZ|z$#nn#cF|;LM;@o7~)k@CJ0PeXQhT)O>goWRHIMhm"
    b"8pAF!!2LGSJ1uO#Ec7Bs(-~-r!yL9gJ_54UMNaua-OR7UktD3-fg|2>~woNp0z!u_JT$o-O(RTY@zmh5HfG*_l*{(1nx"
    b"7UE=f5Y7mCzy!bI@AaX!zCB<Oiyq(C5OiUc%{yXO*$!4BWR36RLWk_|X6mCh*%(1%w)<LlzQGaPFVBKA?JKb~41a1BW3"
    b"ra^gE(}R)eMnWa*@McJ-b8e_pGRzK#2n`!Of_M!@JX?YAH#BYfHyEd~Ou+MF$_puKn%Ds;7L~SQpYlAb(WC8Eypjmi?~"
    b"o`mL~DV#KHel@^&*~#GN{fUgbqDr4G^8tH^f6HK^TS+jn&~2w~Hjnp*>wBscKk!JzqzdqB;WAZ=Q2?I`S%38<@T=(-cI"
    b"b7_H(Q(%Gh12n;lSldc(n7b@eOc<OS{rbuESPjr*50h}<oO;-faQO;xm0>WZ*pFw=BV(pIk;@|Pr?~lhL%eI4qd}70Np"
    b"gv2(a8h8;WWRsi9}K56JKl3eeeKR>lerxna6y=lpu#U>&Kvr!{gZ^}ld){1*E`LGuQ3Y*1l(N=oXu{(ByBu6iFwn&&TN"
    b"{19qv-v*e^?Uatu#+_mg~HoOe6@Lk)PZj#I;7f5G+VUJ46{+W1&LR+Y;4$FsTi069703ws2*$VbN0MWdeP(#E({sRH^#"
    b"q{v`6j$9O%qVDiyk`n+Qq*NpPCseH%l$bUzMOshr61;>0dYu@yHV@Sd`d&86frjV%VMx?5CrcNx1~9~zjt?Qe_Hc|4rg"
    b"2G*v`%Tlh=_xlEv1A{pq4Ve0p~?a5ySCx9j6(%5Zb6bf&Ofx{T0OPT4gHYwMaC74Eb-<l0tkgMGmqPoZa4~P@ej3I@v4"
    b"Yf5q43WoIy)Sphzj$WT1>I4}@0p3D<~U)8(3eA(%Z=MLFh`k;5w?srBrlhD0aXN!nIajw^#b12?blP)#D;Cb<e3;6tK("
    b"ey`~RTGcl4Q}`&v{tO4Pel|nu)yYyi3YyzEL6oNyZb)=B%kw_7oF}<CrM)OwC302Ir#^yKbhGA_#4#G4$IR{LeRsanl@"
    b"de<HP7+7gRu@i~KvK@d}<l_W1)G*Lk`G7b2M~8V1BA#SKh<Q!P&bK$0g7d})7n)3EoBn-l=xlQmty_qktd|HWz>M&C8U"
    b"1)R+T6(?zRrO$|PnJs|^5$()h#kK#WGS7s=@{>JbDp4`QLLRx95^-(77@;y*tm`+|>LU{{uJgFO@O*~l@%tK+WzJ~@2_"
    b"cd+5lU9+A6IEAqsquLk>&;RSw(B-nlTcd7Ko+drL2Y(N*<tj-FlIp@lPePU+U$pcK7<aP6$@o{Mzoiihz@0Z{qlM0V->"
    b"?o)2e+8y#b$@M-J$U|={z9g29wuqIyk3Dkoq<<Pzx#>`fALEuL~bbvh%v8?Kkk{5PW;bfDmj>BHfPZ#{56X6n>K0AKHq"
    b"yd&`jO#C&rWsKE9My7@%Z`)ZRO|f+JO;`~_*>+-xBwB+kDuf-v$O>Bs=!1I+ehTp>qh=Xx3&Jvv_sGt0x6C<tRwGTeo>"
    b"s9Q2R>fUt91#h$nX-BI;iBCLS1fHCC5SR4J?*>HJF4vQ985O-jLz7o_|AOAvMv*e?HCd$>}#UH(-hy!r$X5=s{_Klykz"
    b"G0-D00NY*u6))e_@!>;5JP-3ws%1UlL!be)0t@K;GG2i>exwy%<Mp^d(c?)LvkKyfF#ZkXU;2G>_+Sy@3e-cjd0H+Qz&"
    b"sV3C9oITc*?w}zh@^J-njr1m|EUq3GGi&Bz1=lrFpp$6<tK){w+Apd)E!AdR_jj|C*YPSJnmY_}ZBJWxWC)jx6uC_Q;}"
    b"rt}_moWv?rIUJNG=ODj;%d<@FzKNw;PICMm<FaZbruESgI`E~v*<URD~$etl}TbU2MWpp7UR^v(VH{kCA+F27FE(3XaG"
    b"nD3aeP%0h3N_@5oM{b@D+ap#1z$c>bv+`Q>h!9p6#!}Zq5IliAVVv-HppaM)k`(K@Uznm?TH1y8Ek`qW<X!4Gqd3Lg{{"
    b"u;mqgVUB0Nn&212xVNlKoaWENqTYja!c50%Rz0P``=3ZB)p7x6_NR0<g3Foq)75>tEQMfJL5yKIPOIrF*v4)SSjDf4&m"
    b"`>;+R!S@sDA-Tvs=X4^n!+(Lo0{FX+;Is*1$>&D=jMcYBxg&jO_<t?zTNvT!)UX5r_mZnc4hmd4vRG#GTEDPVIrQgI5Y"
    b"k0jEASHWH@C1p<~sovS#5uQ!Pnf0z=31a^b-&xiP_A_LHrY6YWr(g>I5Ow?+?wnFDgjU2E6ch?d_raA{<HRU%%;mq48o"
    b"WhUvbJUwriz$ZH$R2Pi(2rt3z)m?kBV7LFW?K!I&zw1D~h=U4+m)b+9d4_{Q(PAxF3Ac6lc&~yQO9-6y2PUHIjJaZ54B"
    b"DyMv^}U9P+hPLHyEh1pBW#5%N(OEuM0QIP=pW>wOsnyL%Q8ta5O1oR81i$qN-}7F0-7)DBsk#F@<U^P!;ZwJdP4H`rXi"
    b"l2sYBw|_4+G~uM9jm3XojEDG`eWEWig$WynKC6~18k4~#z%N$$Y$5kd-{FDIf@01t!-wagmZ#c!JYSz!P)^El0+!o)g!"
    b"h4xt=p#<xfk$3~Yf0e$DU-)MEul}n$cjaRpkEc^3h#|goZngvmO!~di#Kf;pd!U!??#v4wYx{>8{2cUE3I*}bVwAxA^d"
    b"lE5nBVh+H|j@(ibg%_i)gq*94Q9Nx%vX)2I7q%o&SRkzGY+s{o`Y9Xp>*>_^bWdl{RVz<4tF73IGvJOg{(Tpd%~fSt6^"
    b"F3UVTzW!eVT3fIIBBl2^j{u4-OpSPT+8v)#xj-D4q!#||3<X~}@uHXj<B^PQ5;|ICC0S=$|QBs0%&Q^2-<-1je9kO+0F"
    b"38_M#fSd~c4e|2"
)


def chances(table: bytes) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
